# A roll call is evidence

## The problem

Ten wrong answers were about roll calls: [701](bugs/701-whole-past-a-cut-off-crew.md), [702](bugs/702-revocation-rewrites-a-roll-call.md), [708](bugs/708-order-for-no-one.md), K29, a seed of [720](bugs/720-old-move-takes-a-name.md), 262, 413, 423, 440 and 604.
Most have one cause. A roll call was worked out afresh from today's roster, and it had two places for a name: target, or nothing. Whatever changed the roster changed the past, and whatever could not be proved was rounded to one of the two.
Each earlier fix had moved that rounding, and two had to be undone because they hid real targets.

## What was chosen

1. **The issuer writes down what it knows, when it knows it.** Its list of targets only grows, and is replicated with the receipts. It now also lists a radio as that is revoked.
2. **There is a third place.** A device of which the issuer has no proof goes on a second list, rung 39. Every node names it, under `maybe_targets` or `maybe_left`. A cancellation follows it, and a wait does not succeed.
3. **A roll call says how far it sees,** by the same `partial` as other lists.

## Where a revoked target counts

| option | a program that reads only the released fields sees |
| --- | --- |
| only under `released`, and not in `targets` | "3 of 3", which is the bug |
| under `released` and in `targets`, but in no other list | counts that don't add up, and no one missing in `pending` or `left` |
| in its old list too, with pending turned into `left` | "4 of 5", one `unable` and one `left` |

The last was chosen, and `shown_unsaved` is likewise a mark on names that are in `pending` or `left`. The command line and the console show each such name once.

## How a copy knows that it is late

| option | why not |
| --- | --- |
| Hold back the word "caught up" behind receipts too | It covers only outages. The test's link is never down, and its copies are still minutes late |
| Take the issuer out of the units that are caught up with | Lists of maydays go by that set, and would be partial whenever copies wait, which is when the incident is busiest |
| Name the issuers whose receipts have waited 10 s, in the advert | Chosen. By count it costs 1 B on each advert, and one more advert when the set changes |

Only the last was built.

## How a roll call knows that no crew is hiding a newcomer

Reach is up to 75 s out of date, so it is no proof. The proof must be younger than the order, and come behind the crew's cards.

| option | why not |
| --- | --- |
| Watermarks | They vouch for readings and not cards, and each hop claims one only every 5 s |
| Presence, or a member's receipt | An empty crew has neither, and a member can answer through the next crew |
| `caught_up` | It changes only once an outage has been noticed |
| The crew answers once its own link has acknowledged its cards | The answer could still overtake them on the next link |
| Each crew adds its id to rung 40, and each link holds that id while it owes a card of that crew's | Chosen. Comparisons, the disk and the way to the issuer are those of any receipt |

Only the last was built. A link holds back only the crews concerned, so a stream of moves elsewhere can't starve a roll call.
A crew answers all that it holds as it becomes ready, so orders on released or lost disks need no migration.
It answers a cancellation on rung 41, and watermarks date the roll call after that: see [701](bugs/701-whole-past-a-cut-off-crew.md).

## Wrong guesses

- We took the next rung to be free. But a row with 40 sets meant that a list of answers follows, so rung 39 would have been misread. That now holds for 40 sets or more.
- A visitor's card was first trusted only if its move was surely after the issue. A crew that restarted in the same second as a visitor came then had it in doubt. A move within 20 s of the issue is now news like any other device's.
- One more byte in each advert redrew a test, and an enrolment fell in the second between an expiry and the next tick. It counted as a target. `ic` now expires its commands first.

## What the checks had missed

The checker excused any name whose radio had been revoked or replaced, never read `partial`, and no scenario could revoke. The audit required that a revoked radio be in no roll call, so it held the bug to be right.
With the first 30 swarm seeds from 1000 that draw each plot, the checker now fails 12 with the fix of 701 switched off, and 17 with that of 702. With both on, it passed all 199 seeds from 1000 to 1700 that draw one of the three new plots.

## What is left

- A stay that the issuer had not heard of, and can't date, is still `left`, unless it is a visitor's or a retired radio's. Promise 5 makes such a device a target.
- A radio that joins a crew out of everyone's range is in no roll call until it is heard.
