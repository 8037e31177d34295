Status: fixed

# 2242: A neighbouring incident's net breaks ours

## Found by
A model that tested from outside, with the case `two_incidents_on_one_channel`.

## How it showed
Two incidents each had their first crew on one channel. A radio lacked an evacuation after 100 s.

## Cause
A frame named nodes by id, and two incidents of like shape have the same ids. Stations took the other head's calls for their own, and its mark of a start for a restart.

## Fix
Two bytes of the incident's fingerprint are added to each frame's check. A frame whose check is out by an amount that has just been seen is a neighbour's. Its callers then share the channel by name, as two of one incident do,
and nothing else of it is used. It counts in `net_frames_foreign`.

## What was only weighed
Keying the check alone would make the neighbour's frames noise, and two heads that ignore each other collide. A field for the mark would cost two bytes in every frame.

## Cost
It is part of wire 8. Two incidents have the same mark once in 65,536 times.

## Test
`two_incidents_whose_stations_have_the_same_ids_take_turns_and_keep_their_letters_apart`, in `crates/turns`. It needs the new `set_mark`, so it was not run on the old code.
