Status: fixed

# 312: A 911's new position is dropped

## Found by
A model testing from outside.

## How it showed
After a restart of the gateway, a beacon called from 20 km away and command kept the old place. An alert that another handset
passed on kept its first "Was at".

## Cause
A repeat was judged by its words alone, and the first point after a restart did not count as a move.

## Fix
Each call's last point is kept on disk. A repeat from a new point moves the device, or, if the point can only go in the text,
opens another mayday once it is about 50 m away.

## What failed
Saving every repeat's point would drag the device back to a beacon that repeats its first point for ever.

## Cost
A relayed caller who moves costs up to eight maydays, and is then refused in chat.

## Test
`test_a_repeated_alert_carries_its_new_place_after_a_restart_or_for_another` in `interop/test_tak_places.py`.
