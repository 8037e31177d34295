Status: partly fixed

# 2661: After a reconnection to gpsd, buffered fixes passed for new

## Found by
A model testing from outside, on real processes.

## How it showed
A receiver's sentences came to lag by 30 s, and gpsd paused for 7 s. The fixes then had ages of 1 to 3.5 s (4 of 4), and an engine 120 m inside an evacuated area reported that it was outside. A restart of the node did the same.

## Cause
A fix is dated by the least lag yet seen between the receiver's clock and the node's uptime. That was forgotten with each connection, and the first fix is taken as prompt.

## Fix
The lag outlasts the connection. A break counts as a lost fix, so the machine's clock can still vouch for a clock that was corrected meanwhile, as in 2075.

A backlog that is there when the node starts still passes for prompt, until it drains.

## What failed
Two designs for the restart were weighed, and neither was built:

- Dating the first fix by the machine's clock. A machine whose clock is a minute fast would then never have a recent fix, and would take every order to an area.
- Saving the least lag against the machine's time since boot, with the boot's id. That would cover a restart of the process, though not of the machine. It is the one to try next.

## Cost
If a receiver's clock is set back during a break by less than the break's length, and the machine's clock is wrong, its fixes look that much older.

## Test
`interop/test_gps_backlog.py`, in which `test_open_nor_does_a_restart` is the expected failure.
