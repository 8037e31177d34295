# A second reading of the changes to tests, judges and promises

A model that wrote none of them read the changes from `32c7234d` to `fa251e61`. It ran nothing, so each verdict is from the code and the manual.
The rule was that a right test is never loosened, that a wrong test or judge is replaced only by one as strict, and that no promise is weakened.

## Refused, and what became of it

| change | why it was refused | outcome |
| --- | --- | --- |
| The checker took a leader's order for a thief's if any inbox showed it with `stolen_order` | It took the node's word, with no bound in time. A node that voided an honest evacuation would have passed | Dropped. The seed is an open false alarm, in [6102](bugs/6102-wrong-seeds-with-thefts.md) |
| `may_be_borrowed` let a cancelled route stop naming anyone whom it had not *surely* bound | That took in a true target that was showing the route | Narrowed to a radio that never showed it, and was revoked throughout or can't have been bound. Accepted |
| `has_unplaceable_caller` excused a stale list of maydays on any node, after any move of the caller's crew | The manual allows it only in the old chain. A post could have stayed stale for good | Narrowed to the chain that an unsaved move has left, with a test that the posts and the new chain are blamed. Accepted |
| The manual lost sentences as it was edited | They were promises: no position makes anyone safe; a fix counts though the radio dies; what cancelling one rival, or each, does; a replacement stands if the order had ended unknown to its issuer | Restored |
| Two promises had become false as written | A route can now enter an inbox twice, and a thief's removal of an account counts | Both exceptions are now stated. See below |
| No test drew the swarm's rivals, removals, revocations and thefts | Each swarm must have a sample in CI | Three seeds were added. No slow test draws more |

## CI

Accepted.

- **No test is lost.** The filters of `simulations` and `tests` are complements. Every ignored test is marked `slow`, and `long` runs all of those. None lost a seed, a step or a limit.
- **Each stage can fail.** `divisions` ignores the simulator's exit status, but a missing report or a wrong result fails it. A late one does not.
- **Each swarm has a sample,** on nets too. That of bad links is stricter than its swarm, as it allows no late seed.
- **CI guards less than it did.** About a hundred tests left it, among them the swarm's gate, the rate of late results on bad links, and several model checks. They guard a change only if someone runs `long` on it.

## Judges that ask less, and were accepted

| the checker now allows | by which rule | remark |
| --- | --- | --- |
| A `safe` or an account need not show after a setback on another route | Setbacks count on every route | Wider than its cause: an account is excused even if it came long after the setback. The judge of a single order has the same slack. It can hide only a needless `not_safe` |
| An `unable` shows on any route, and hides an earlier `accepted` | The same | |
| An `unable` may count on other evacuations (`spread_unables`) | It counts on earlier and answered ones | A little wide: it takes in every evacuation issued before the answer. It allows only bad news, and does not require it |
| Whoever is on one route's roll may be named on another's, and whoever has shown one may take another | Promises 5 and 7 | `judge_roll` now requires the name of each who has shown one |
| A route enters an inbox again after a thief's replacement | Promise 5 | Only after the thief's route was shown there. It does not check that the radio knew of the theft |
| The cancellation of a thief's route counts for the route that it replaced | A call-off ends the earlier orders | |
| A route that is withdrawn for a rival has the lists of a cancellation | The judge of roll calls had that rule already | The three lists must still add up, and a history shows what stays wrong |
| A thief changes the route of its own order | The checker had lost the order's id | It has a history for both sides |
| A replacement radio's copy of a message is not the sender's | Messages are not signed | No history shows what stays wrong |
| A replaced radio's receipt does not keep an evacuation from following the new one | Promise 7 | The same |
| In the new `judge_revivals`, one clearing may bring `safe` back twice | A clearing can overtake the radio's word that it is calling | It allows that for every clearing, overtaken or not |

`judge_setbacks_elsewhere`, `judge_revivals` and `judge_roll` are new, and ask more. No judge in `audit/` changed.

## Existing tests that changed

All were accepted. The rest of the changes are new fields, imports and the wire's number.

| test | change | why it is as strict |
| --- | --- | --- |
| `a_radio_withdraws_safe_only_for_a_measured_fix…` | A fresh fix comes before the last answer | The old step expected `safe` with no position to outlast a fix in the area, against the manual. `returns.rs` tests that case |
| `failing_disk.rs` | The block on `commit_in_one_sync` is deleted | It asserted bug 5011, and the function is gone. Each commit must now end with the witness's sync. No test fails without that fix |
| `safety.test.js`, `unsent.test.js` | The way to the radio opens before the refusal is awaited | The node now refuses, and the assertions are the same |
| `the_memory_of_release_431e3c65_opens_whole` | Two more fields are left out | Both were empty, and are no longer kept |
| `upgrade.rs` | `not_safe` is fleeting | No earlier archive has it, and `upgrade/routes.rs` compares its names |
| `upgrade/routes.rs` | `turned` may lose `safe` | Its records can't be told from those of a false all-clear. No one may become safe |
| `captured.rs` | Forged calls have rising turns | No turn refuses one, so the deadline is still what is tested |
| The expected failures of 6010 and 6011 | Deleted | Passing tests of the same steps replace them |
| `test_a_safe_that_has_waited_does_not_outlast…`, itself new | It asserts "not safe", where it first asserted `inside` | The refusal and its reason are still asserted |

## Promises that changed

| promise | change | verdict |
| --- | --- | --- |
| No end of a new route brings the old back | Unless the new one is void | Accepted. Otherwise a thief could end an evacuation |
| A repeat never doubles an entry | Except for a route that is in force again, or turns out to replace another order | Accepted. Otherwise a client would go on showing the wrong route. The checker allows only a thief's case |
| Only those signatures of a stolen relay count that the post knew | So does any removal of an account | Accepted, for [the reason given](one-evacuation.md#a-stolen-relays-removal). It is narrower than before: a thief can make people `not_safe`, though never safe |
| An account outlasts a change of radio | Unless the old one went home | Accepted. It passed to another person |
| To call off rivals, cancel each | In turn: of two at once, one gets `conflict` | Accepted |
| The alarm's program is killed when the alarm ends | A run may finish, within the same 10 s | Accepted. The kill left a buzzer on |
| A leader reads a roll call | In a large unit, details come in pages | Accepted. Every count and name is in each |
| A waiting answer that may be overtaken is refused | An `unable` only if it surely was | Accepted. It keeps bad news |
