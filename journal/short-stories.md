# Every short story of an evacuation

The false all-clears of `32c7234d` each take three or four steps in order, so random load seldom met them. `crates/suites/tests/all_clears` plays every such story.
Its oracle was written from the manual and the stated invariant, before its author had read the new rule.

## The stories

There are five starts and 28 steps, less those that can't be taken just then. That gives 1,888 stories of two steps, 36,516 of three, and about 720,000 of four.
The fifth start has a radio that lacks the order. A removal by a mover's new crew needs that, and would otherwise take five steps.

A cut is no step of its own. With cuts as steps, the revived account takes six. So the deputy's steps mean "having missed the last step", and one `unable` means
"out of range since its last step".

Not played: a thief's own route, leaders, retirements, news that is lost with its radio, lossy links, nets, and a second person.

## Making them cheap

Times are of a busy machine, with the node at opt-level 1.

| choice | cost | taken |
| --- | --- | --- |
| Records in place of nodes | not measured | No. Several of the faults are in what a node is sent, or drops |
| A fresh incident for each story | 50 ms or more to start, and 5 to 60 ms a step | No |
| Sharing beginnings, by `fork` | about 25 ms a story | Yes. A running node can't be cloned, and a start from its disk is itself a step |
| Running the ten minutes to a compaction | about 1 s | No |
| Suspending every node for that time | as a restart | Yes. A node that wakes compacts with its links down, and then drops little. So they sleep twice, and wake 8 s before the second |

All stories of three steps took 80 s on 32 cores, with 29 minutes of CPU. A third of that is the kernel's copying. Four steps are twenty times as many.

## What it shows

On the node of `32c7234d`:

| story | result |
| --- | --- |
| Rivals: `Safe`, `UnableOnRival` | `ic` has the person as safe |
| ChangedRoute: `Safe`, `OldDisk`, `UnableOutOfRange` | the same |
| OneOrder: `Change`, `Account`, `UnableOutOfRange`, `Accepted` | accounted for again |
| OneOrder: `Unable`, `Revocation`, `Change` | not named in a whole roll call |
| Visitor: `Account`, `CrewRemoves`, `RadioMoves`, `Compaction` | the issuer has the account again |
| OneOrder: `Account`, `CrewRemoves`, `Theft` | accounted for again |

Two steps also showed a kind that no one had reported: a radio that has moved, and starts on a disk with only the old route, never got the new one.
The table has five faults, as its first two stories share one. Each is planted in `scripts/planted_bugs.toml`, and then fails a story. The one that needs a card also fails `Account`, `UnitMoves`, `RadioMoves`, `CrewRemoves`.

On the first version of the new rule, three steps showed one fault, in nine stories. An issuer that lacks a leaver's card did not count a crew's account, which the posts did.
The stories of four steps have been played only as the sample that the tests play.

## Wrong guesses

- A judge that only waits for the right answer misses a new radio outside the area, as that is bound after a minute with no fix. So a false all-clear fails at once.
- Two of the first planted faults got through. One was undone by a second defence, and the other called a function that had come to spare removals.
