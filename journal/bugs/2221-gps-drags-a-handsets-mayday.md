Status: open

# 2221: A radio's own GPS drags a handset's mayday away from the caller

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
An engine's radio had `--gps`, and a handset 330 m away raised an emergency. `ic` had its last position at the engine in 20 of 30 reads, with no doubt.

## Cause
A device has one position. The gateway settles which handset gives it, and knows nothing of the receiver.

## Fix
None yet. Silencing the receiver while the call is open would misplace a mayday of the engine's own crew. The better lead is for the status to say that there is a receiver, so that the gateway raises the call apart, as it does for a second handset.

## Test
`test_open_a_handset_s_mayday_stays_with_it_though_the_radio_has_a_receiver` in `interop/test_gpsd.py`.
