Status: fixed

# 2221: A radio's own GPS dragged a handset's mayday away from the caller

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
An engine's radio had `--gps`, and a handset 330 m away raised an emergency. `ic` had its last position at the engine in 20 of 30 reads, with no doubt.

## Cause
A device has one position. The gateway settled which handset gives it, and knew nothing of the receiver. So a handset could also drag a mayday that the engine's crew had raised on the radio.

## Fix
A mayday names the source that raised it, and every node draws it at that source's last point. [The design](../fixes.md) has the rest.

## What failed
The first fix had the gateway compare the caller's last point with the receiver's fixes of the last 10 s, and raise a second mayday once the two were 50 m apart.
An engine that drove off carried a silent caller's mayday for about 11 s, and for as long as the gateway was down. Each parting and each return opened one more mayday.

Two other designs were weighed by reading. To raise every call apart would stop following an engine that flees. To let the receiver give way would hide the engine from command.

## Test
`interop/test_tak_parting.py`, in which `test_nor_while_the_gateway_is_down_nor_after_a_restart` was the expected failure, and `crates/suites/tests/maydays/sources.rs`.
