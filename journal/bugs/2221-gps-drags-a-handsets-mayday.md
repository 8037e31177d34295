Status: open

# 2221: A radio's own GPS drags a handset's mayday away from the caller

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
An engine's radio had `--gps`, and a handset 330 m away raised an emergency. `ic` had its last position at the engine in 20 of 30 reads, with no doubt.

## Cause
A device has one position. The gateway settles which handset gives it, and knows nothing of the receiver.

## Fix
None yet. Three designs were weighed by reading:

- The gateway raises every call apart when the radio has a receiver, as it does for a second handset. That is never wrong, but someone who runs with both would be followed for only eight steps of 50 m.
- The receiver gives way while a handset's call is open, as another handset does. That misplaces a later mayday of the engine's own crew, and hides the engine's place from orders to areas.
- The call is raised apart as soon as the handset and the receiver are over 50 m apart, and is followed until then. This is the best. It needs the status to give the receiver's last fix.

The third has two traps, found by reading. The gateway reads the status every 2 s, so a handset inside an engine at 25 m/s would seem 50 m from the receiver, and would stop being followed. The status must give the last few fixes. And a mayday that was raised while the two were together can't be made to stop following, so the one that is raised apart would stand beside it.

## Test
`test_open_a_handset_s_mayday_stays_with_it_though_the_radio_has_a_receiver` in `interop/test_gpsd.py`.
