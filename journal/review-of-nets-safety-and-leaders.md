# A review of the tests that changed with nets' roll calls, safety, routes and leaders

The reader is a model that wrote none of these changes. It read every change to an existing test, judge, planted bug and promise from `389950af` to `f035a9f1`, and then three parts of
the new code. **It built and ran nothing**, so each find below comes from reading alone.

No limit, deadline, load or seed of an existing test was eased, and no passing test became an expected failure.

## Loosened too far

| Change | Why | What would mend it |
| --- | --- | --- |
| `a_void_relays_clearing_is_undone_where_that_relay_has_been_forgotten` | The fix of 3300 makes a team keep the relay, so the set-up rightly stopped asserting that it forgets. But the test also went from five nodes to the radio alone. The other four were checked only after a lost disk and 15 minutes | `ce38f6cf` asserts the four again |
| The checker takes the refusal `outcome_unknown` as an unknown outcome (`facts/writes.rs`) | Promise 1 asks for that, and the drill did so already. But the excuse needs no cause: in the simulator, any node may now say it on a sound disk and then keep the write | allow it only for a leader's call, or a failed disk |

## Loosened for a reason that is right

| Change | Verdict |
| --- | --- |
| A roll call's counts and lists are skipped for an order that is replaced or has a rival, once it may be cancelled | No earlier history has such an order, and each name that is shown as applied, accepted or unable is still judged. A reply that said which form its lists have would need no skip |
| Such an order's cancellation is not required in inboxes | An inbox rightly gets no cancellation of an old route that it has replaced. But see the first gap below |
| A replacement may be refused with `catching_up` | A relay can't replace an order that it lacks. Promise 13 does not name this exception |
| 3100: `Truth::binds` lets a unit list the order of a retired issuer that was ever under it | The rule already allowed this for a living issuer. It covers only an order that binds no one, and only lists and digests. No inbox or roll call is excused |
| "Safe" counts as "accepted", and need not be shown after a lost disk | Only new histories have it, and `judge/safety.rs` still requires that a person said so |
| Promise 5 and 6: routes. Promise 13: other teams' cards come last on nets | Each states new behaviour, and the roster is `stale` meanwhile |
| Promise 14: leaders | The exception is needed. A leader's cancellation bears only the unit's name, and the promise was reworded to fit |

## As strict as before, or stricter

- **Browser tests.** Several first press "Missing it" or unfold the caveats, and then assert what they did. One finds an "unable" at the head of "Not safe", and others still read the list "Unable".
- **The mass cancellation** expects one more `cancelled` entry for two radios, as it now comes within the minute. The lists are still exact, and allow no order to be shown.
- **Expected failures** of 3247, 3300, 3324 and 3360 became ordinary tests with the same inputs. That of 1130 joined its twin, whose limit fell from two minutes to one.
- **Modems and `init`.** The frames and messages that are expected follow the new behaviour, and are still exact.
- **Delivery** now also owes a cancellation to a holder who had only an alert.
- **Planted bugs.** None was removed. Paths and anchors followed the code.

## One sync for an order (`f345a845`)

It loses nothing that was kept before without a second fault, and breaks no promise. The log is still synced before any receipt or reply, which is what promises 1 and 7 ask.
`store/last-commit` holds no data, and may be behind by design. A client's write, and so a leader's, still syncs it for all earlier commits.

It takes a power cut within 3 s, and damage to those very commits, to make a difference. The node then gives no warning, and does not salvage the commits that follow the damage. It is an old disk, as any start may be.

## Gaps in the new checks

They are open as [3570](bugs/3570-gaps-in-the-checks.md), with the excuse of `outcome_unknown`.

- No judge requires that an evacuation is called off in an inbox once it has had a replacement, unless that inbox has the replacement and there was no rival. `judge/routes.rs` asks only for a replacement that stands. Fixed tests in `orders/routes.rs` cover the plain case.
- No test sees that the daemon marks a client's batch for the second sync. The store's tests call the two kinds of commit themselves.
- The swarm draws no account by a leader.

## The new code

**Leaders.** One wrong answer was found, [3560](bugs/3560-leaders-late-account-hides-an-unable.md): an account that is delayed overrides an "unable" that its leader never knew. It has since been fixed, and a reading of the fix found no fault.

| Question | Answer |
| --- | --- |
| Can a leader act beyond the unit? | No. The relay allows seven kinds of call, checks the right at each new one, and answers with its own authority |
| Can a call be replayed? | No. Its signature covers the unit and a deadline in one start of the relay, which keeps each outcome until then |
| Can it be issued twice? | No more than a client's write. Each try has one idempotency key, and a lost disk gives twins |
| What outlasts a revocation? | The orders, cancellations and accounts that the radio has given. Someone must take each back |

**A net's roll call.** No false confirmation was found.

| Question | Answer |
| --- | --- |
| What does an answer's tag cover? | The whole question with its random number, the frame's full number and what is said, under the session's key. It has 32 bits, and at most 12 are tried for a station in a round |
| Does what a station said lapse at its hello? | The roll call keeps only when to ask, and drops that. An answer opens only in the present session |
| Is anything confirmed before it is saved? | An answer gives only receipts that the node holds, and they are vetted like those of any frame. An alert makes no receipt |

**Crews' receipts that go round a failure.** No false "whole" was found. The digest covers each radio that has joined the crew, with its last move, and a crew that a radio has left since the order stays on the usual way.
A wrong digest matches one time in 2^24 for each crew that it is tried against.
