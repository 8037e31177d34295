Status: open

# 3601: Random scenarios that were judged wrong, and are not traced

## Found by
Short runs of the swarm while nets, safety, routes and leaders were being built. Each ran on a build that has since changed, so a seed may now draw other losses.

## How it showed
| `echelon sim --swarm` with | seeds | what is known |
| --- | --- | --- |
| `--nets --radios` | 134100004 and 134100006, of 8 | five more were late |
| `--nets --leaders`, `--nets --answers` | 19, of 24 | the net is overloaded. Without either option it is only late |
| `--nets --routes` | 403, of 13 | it was not run without `--routes` |
| `--audiences --routes`, `--audiences --answers` | 216, 64 | a radio outside an area took its order. Seed 216 has a burst of fixes, and ran before [3247](3247-burst-of-fixes-binds-an-outsider.md) was fixed |

On nets, a resting device also held an old summary at the check in 2 of 12 seeds of an added crew, and an old digest of the roster in 1 of 74 seeds with movers. A lost summary is the likely cause, as such a device's next turn is 15 s away.

With seed 7, [a scenario of 3004](3004-120000249.toml) had a radio repeat an evacuation that did not bind it, on `79721b0f`.

## Test
None.
