# A review of the tests that changed with repeaters, found ways and crew-mates

The reader is a model that wrote none of these changes. It read each change to an existing test, judge, pinned scenario and promise from `c663d41b` to `4417bf4e`, and the new suites.
**It built and ran nothing**, so each find comes from reading alone. The audit did not change.

## Refused

| Change | Why | Outcome |
| --- | --- | --- |
| [3541](bugs/3541-maydays-stay-stale-after-moves-and-a-retirement.md) as a limit | The proof needs a crew that is cut off. The checker excuses the stale list for good, with every link whole. Such a crew could say that it has heard of the retirement, and the bug's file names that fix | `1a9fe9a3` took the excuse out. The bug is open again, and its expected failure is back |
| The scope of that excuse, `may_list_by_a_lost_move` | It covers every unit that was ever above the caller. That includes the first team and division, whose stale lists were the fault that `85d8bba6` fixed. So the scenario's test can't fail by that symptom | the same |
| Any relay in range is a path | That promises 60 s, and [the manual](../docs/reach.md) says that another division's relay can take many minutes, and that no search goes on a net | open as [3901](bugs/3901-another-divisions-relay-is-slow-to-find.md) |
| `84b53a19` dropped `cluster.kill("ic")` from `a_division_that_restarts_while_ic_is_dead_names_only_ic_as_unheard` | Its author did not list this, and it looks like a slip. The test can't pass with `ic` alive | `1a9fe9a3` put the line back |
| [3601](bugs/3601-untraced-seeds-with-new-features.md) is closed | A resting device's lost summary has no test that fails without the fix. Four seeds pass, but with new draws | `74032e46` added one that drops just that summary |
| `c965f581` moved an order to before the cut, in a test of `via` | The order no longer had to cross the repeater. The failure had been in the test's helper | `359f703b` gives it after the cut |

## The three fault tests that were loosened before

| Test | Now |
| --- | --- |
| Scenario 66224 | **Back.** `scenarios/once-failed` is the same as at `431e3c65`, byte for byte, and so is its test's rule |
| [3342](bugs/3342-new-relay-has-little-slack.md), a team's new relay on a slow net | **Not back.** It is still an expected failure. At `431e3c65` seed 1 had to keep every promise |
| The second scenario of [3004](bugs/3004-old-evacuation-stays-with-the-wrong-radio.md) | **Not back.** It still allows nets that have not settled. Before `271eb0a3` it allowed nothing wrong |

## Loosened for a reason that is right

| Change | Verdict |
| --- | --- |
| [3420](bugs/3420-old-team-moves-on.md): an evacuation may await a crew by its old team's new division | The proof holds. A crew that has missed its move is in the target, and the issuer has the same records until the departure comes. The excuse ends after 60 s of a steady path, covers no notice, and the checker's tests show both |
| A crew's own move is dated by its departure, and not by its status | [The manual](../docs/tree.md) calls a move saved once the new parent has saved it and then the unit, which signs its departure then. The status changes sooner, so the old rule was wrong. The excuse ends with the first list that shows the move, or after 60 s of a path |
| The record may have an `unable` under any route of its evacuation | An `unable` stays on each later route's roll call. But a second `unable`, to a later route, now needs no line of its own |
| Safety's three lists are not added up for a replaced order once its evacuation may be over | The roll call's judge already skipped that, as such an order has a cancellation's lists. Each `safe` is still judged |
| A leader's replacement need be neither given nor refused if its old order may have ended | A late refusal is in no reply. The excuse is wider than that: a replacement that lasts under 60 s ends the old order by itself. The radio's `requests` would show the refusal |
| A bridge, or one crew-mate, may have carried news | They can. The mate must be in earshot and hear a relay, and a test shows that a second hop is wrong. The same paths also add deadlines |
| What a full disk has shown is lost when its node is switched off for good | It never had room to save it |
| No unit above a crew hears a captured device: the test is gone | A lost radio now tries those units by design. Its eight lies are told to all four tiers, and a revoked radio is tried on three kinds of relay |
| A dropped fix no longer binds wherever it is (`bursts_of_fixes`) | The old test asserted the bug. The new ones bind by a dropped fix's point and by its error |
| The test of 3540 plays one seed, and not 64 | It looked for one symptom and expected it. It now allows nothing wrong, and there is a test with no draw too |
| A radio that still asks its holder may be `pending` after its issuer has lost a disk | That is already right if its receipt has survived, and the checker can't know that it has not |
| `test_tak_thefts` pauses the crew and its radio until the theft is reported | They would now find `ic` first, and a deed that the post holds at the report rightly stands. Each assertion is kept |
| The radio of `last_word_search` can't hear `ic` and `d1` across the ridge | It is in range of every node, and had begun to find them. Each story's expected end assumes that `ic` hears nothing meanwhile. The reader did not see the one story that failed |

## As strict as before, or stricter

- **The checker** now asks for a cause of `outcome_unknown`, a leader's requests in turn, no `cancelled` entry for a lapse, and the end of an old route. It also judges a leaver's mayday, a new radio's `safe`, and `via`.
- **Browser tests** wait for their cancellations, and assert what they did. One test of safety first waits for a withdrawal, and keeps each assertion.
- **A revoked mate** now waits until no order names it, which showed 3921. A captured mate in a huddle listens only to mates, and must still be given a real mayday.
- **The first id that is no node's** is now past the repeaters', whose range is asserted too.
- **The expected failure of 3440** tries 40 seeds of the same scenario.
- **The swarm's options** each add steps after the old ones. No planted bug was removed, and six were added.

## The new tests

Those in virtual time are the same on each run. Each test of a refusal also shows that the refused thing was tried, or that its true twin is taken.

- `team_mates_follow_a_caller_in_time_on_long_range_radios` allows four late seeds of ten. It bounds 3440, and proves no promise.
- The swarm's gate for bridges judges only wrong results, so a missed deadline passes it. `judged_reach` has the deadlines, on three scenarios.
- Two go by real time. `a_wait_whose_relay_dies_still_names_those_who_were_not_safe` must kill a relay within a wait of 15 s. `test_tak_alerts` must pause a crew before 40 notices have crossed, which is at least 11 s by arithmetic.
- **On loopback every relay is in range.** So a test on real processes that stops a relay now isolates those under it for only 12 to 20 s. The reader missed `test_tak_thefts`, which needed longer, and on a second pass found no other.
  Several in `season/new_addresses.rs` wait only for an evacuation, which a found way could now bring without the new address.
- With no relay in range, the checker judges maydays and evacuations. Messages and cancellations have only fixed tests.

## What is still owed

- The two fault tests above that are not back.
- The fix of [3921](bugs/3921-mates-serve-a-revoked-radio.md) shuts out an honest radio that joins from another division while no relay is in range. And a mate that restarts can't hand in a dead caller's mayday ([3923](bugs/3923-mates-keep-a-mayday-from-command.md)).
  The manual says both, but the first falls short of [a promise](../docs/promises.md#paths-and-deadlines), and neither is a limit that no node could pass. At `4417bf4e` neither is listed as open.
- `a_radio_that_another_division_has_revoked_gets_nothing` would thus pass with no revocation.
