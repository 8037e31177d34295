Status: fixed

# 1005: Records that overtake an addition take devices out of the picture

## Found by
The swarm with a deputy, additions, moves and retirements.

## How it showed
| what came first | what a client saw | seed |
| --- | --- | ---: |
| a card, before its crew's addition | the device was on no division's roster, and a post counted 35 of 36 | 314 |
| a move, before its parent's addition | the moved crew was in no unit | a small shift change |
| a retirement, before an enrolment | a roll call gave a code for a name | 374 |
| a visitor's card, with its retirement never compared | it stayed on a team's roster for good | 2282 |
| a unit's move, before an emptied issuer had heard that crew | a visitor's name left the roll call | 99 |

## Cause
An unknown unit counted as under the top. That kept such records from being refused, and was taken to be enough. But each of them still moved someone out of a known unit.

## Fix
A card waits up to 10 s for the addition, and asks for it. A move counts only once its parent is known. A retired radio is named only once its enrolment has come. A retirement is compared with the roster wherever it takes a visitor. An issuer lists the devices of a unit before it is moved away.

## What failed
To count such a device in the top alone mended the post's total, but not its division's. It is kept for a node that is catching up, which holds no card back.

## Test
`scenarios/once-failed/tree-314.toml`, `tree-374.toml` and `tree-2282.toml`, which failed before. `a_move_that_has_overtaken_the_addition_of_its_parent_waits_for_that` is in `crates/incident`.
