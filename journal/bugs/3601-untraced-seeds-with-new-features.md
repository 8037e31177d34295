Status: fixed

# 3601: Random scenarios that were judged wrong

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

## What each was
| seeds | at fault | cause |
| --- | --- | --- |
| 216, 64 | the node | Over 128 fixes came at one moment, and one that there was no room for bound the radio wherever it was. They are now kept as one fix whose error covers them all |
| 19 | the node | A guest's summary of its crew is dated by that crew's watermark, which an overloaded net held for over 380 s. The guest refused each change, as its date was no later. It now takes one whose date is about the same |
| 3004's | the checker | It took a crew's status for its departure, which came about 30 s later. The radio had joined in between, so the order rightly followed it |
| 403, 134100004, 134100006 | slow nets | Nothing is lost. With a quiet period of 300 s for the first, and 700 s for the others, they are only late. They belong to [1160](1160-crowded-nets-fall-behind.md) and [1833](1833-nets-lag-after-a-move.md) |
| the resting device | the nets' turns | It missed the last summary, which went out 25 to 45 s into the quiet minute. No summary wakes a station for its acknowledgment, so the loss is learnt only after its rest. It showed in 4 of 16 seeds of an added crew. A last summary now wakes the station, and those four pass, though with new draws |

[The journal](../last-wrong-answers.md) has the options.

## Test
`bursts_of_fixes` in `crates/crdt`, `guests::picture::a_summary_whose_date_stands_still_goes_on_changing_and_an_older_one_is_refused`, and the checker's `an_evacuation_may_follow_a_newcomer_to_a_moved_crew_only_until_that_has_departed`.
The resting device has `net_rests::a_resting_device_that_misses_the_last_summary_does_not_wait_for_its_turn`, on a net that loses nothing but that summary.
