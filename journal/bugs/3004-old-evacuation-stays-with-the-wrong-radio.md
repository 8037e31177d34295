Status: fixed

# 3004: An old chain's evacuation follows a later joiner, or stays listed for a replaced radio

## Found by
The swarm, with seeds [110001282](3004-110001282.toml) and [120000249](3004-120000249.toml).

## How it showed
In the first, two radios joined a crew under 2 s after its team had saved a move, and the old division's evacuation followed them for good.
In the second, a crew and its team went on listing an evacuation that had followed a radio which was then replaced.

## Cause
`ic` could not tell by times that the two had come later, and marked them as followed. And a unit's list of orders counted followed radios that were no longer on the roster.

## Fix
Only the radios in the crew's [departure](../departures.md) are followed. The list counts only those that are on the roster or may still be on the ground.

## Test
`an_old_chains_evacuation_neither_follows_a_later_joiner_nor_stays_listed_for_a_replaced_radio` runs both scenarios, which are wrong in the release before the fix. Each rests on one draw, so
`roll_calls::departures::a_moved_crew_lists_an_old_evacuation_only_while_that_follows_one_of_its_radios` has the second history in steps.

The second scenario is on overloaded nets, and its test passed by the draw. On ten other seeds it had not settled by the check in five on `389950af`, and in six on `ebb280a1`, where its own seed has not either.
So that test now requires no lasting wrong result and no listed order that doesn't bind, which `431e3c65` still fails. That it settles is an expected failure of [1833](1833-nets-lag-after-a-move.md). This is looser than before.
A second reader refused it for that reason, and because a report keeps only ten examples of a promise, so late ones can hide that order. The test in steps is the sure one.

The test now also plays that scenario with 300 s of quiet, and allows no wrong result of any kind there, so nothing can hide the order. Its first form, with 60 s, is the first run of 1833's expected failure.
That form fails on `3804d2d4` and passes on `578d68a4`, which has no mend that was meant for it. So it still rests on the draw.
