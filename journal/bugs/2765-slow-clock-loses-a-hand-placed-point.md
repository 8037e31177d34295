Status: partly fixed

# 2765: A point placed by hand was lost if the handset's clock was a few seconds slow

## Found by
A model testing the fix of 2761 from outside, on real processes. That fix caused it, and was never released.

## How it showed
A handset's clock was 8 s slow. The radio saved a position from another source, and 2 s later its holder placed themself 500 m inside an area. The radio and command kept the old place, the chat said nothing, and an evacuation of the area listed the radio as `outside`.

## Cause
The gateway dated the point 8 s back. The node drops a position that is older than its last, but takes the write, so the gateway never sent the point again. The new point of a repeated alert was lost in the same way.

## Fix
Those two kinds of point, which no fix may follow, are dated by their arrival, as they were before 2761. A receiver's fixes are still dated by their `start`.

## Still open
Such a point looks up to 10 s newer than it is if it was really held up on its way, against promise 11. That is the rest of [2761](2761-late-handset-fix-passes-for-new.md).

## Test
`test_a_slow_clock_loses_no_point_placed_by_hand` and `test_nor_the_new_point_of_an_emergency` in `interop/test_tak_fix_quality.py`. There, `test_open_2765_a_point_placed_by_hand_that_was_held_up_is_not_new` is the expected failure.
