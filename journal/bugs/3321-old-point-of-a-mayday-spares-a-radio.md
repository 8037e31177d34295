Status: fixed

# 3321: A critical event's old point spares a radio

## Found by
A model that had not written the code, [on real processes](../outside-check-void-records-and-fixes.md).

## How it showed
A radio was inside an area. A client raised a mayday with a point outside, and said by `uptime_ms` that this was 50 s old. The radio was spared the area's evacuation. A point of unknown age did the same. The gateway sends no such event.

## Cause
One function dated both the event and its fix. A critical event is dated by its saving, so the bounds that the client gave were dropped without a word.

## Fix
The fix keeps its bounds, and only the event is dated by its saving. On real processes both radios were then bound.

The mayday itself is still drawn at that point with the age of the call, if it has no source, as `location_of_call` has only the event's date. The gateway puts an old point in the text instead.

## Test
`a_mayday_whose_point_is_old_spares_no_radio_and_is_new_itself`. It failed without the fix.
