Status: open

# 2500: A cut-off issuer's evacuation can reach a radio that joined a unit after its move

## Found by
`roll_calls::every_order`, with the fix of [2409](2409-evacuation-misses-a-moved-newcomer.md). We don't know whether it is older than that fix.

## How it showed
While `d1` was cut off, `ic` moved a team or a crew to `d2`. Twenty seconds later a radio joined that crew, or a crew was added to that team. After the heal the newcomer was shown `d1`'s evacuation. Five orders of events, in three plots, had this. No plot had a false all-clear.

## Cause
Not traced. `d1` may hear of the newcomer before it hears that the move is saved, and list it as a target. Or the move may not have been saved when the newcomer joined, in which case the order was right, and the test is wrong.

## Fix
None tried. `list_carried_off` could weigh a radio's arrival as `gone_crews.rs` does.

## Test
`open_a_cut_off_issuers_evacuation_spares_one_who_joined_after_the_move`.
