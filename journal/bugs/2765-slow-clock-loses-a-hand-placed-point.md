Status: fixed

# 2765: A point placed by hand was lost if the handset's clock was a few seconds slow

## Found by
A model testing the fix of 2761 from outside, on real processes. That fix caused it, and was never released.

## How it showed
A handset's clock was 8 s slow. The radio saved a position from another source, and 2 s later its holder placed themself 500 m inside an area. The radio and command kept the old place, the chat said nothing, and an evacuation of the area listed the radio as `outside`.

## Cause
The gateway dated the point 8 s back. The node drops a position that is older than its last, but takes the write, so the gateway never sent the point again. The new point of a repeated alert was lost in the same way.

## Fix
A fix has [an earliest and a latest time](../fixes.md). Its age counts from the first, and it is dropped only if the second is before the radio's last position.

## What failed
The first fix dated those two kinds of point by their arrival. One that was really held up then looked up to 10 s too new. No single date can serve both ends.

## Cost
A new mayday's own point is still dated by its saving, as every critical event is, unless it repeats the handset's last point.

## Test
`test_a_slow_clock_loses_no_point_placed_by_hand`, `test_nor_the_new_point_of_an_emergency` and `test_a_point_placed_by_hand_that_was_held_up_is_not_new` in `interop/test_tak_fix_quality.py`. The last was the expected failure.
