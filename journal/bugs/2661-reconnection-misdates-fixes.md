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

The lag is counted against the machine's time since boot, and is noted in `data/gps.json` with the boot's id. So it also outlasts a restart of the node.

A backlog that is there at the node's first start after a boot still passes for prompt, until it drains.

## What failed
After a boot, the machine's wall clock is the only other witness. A receiver whose sentences lag by 30 s gives the same bytes at the same times as a prompt one on a machine whose clock is 30 s fast. To date the first fix by that clock was weighed, and not built. A radio with no time server would then have no recent fix for as long as its clock is fast, and would take every order to an area.

## Cost
If a receiver's clock is set back during a break by less than the break's length, and the machine's clock is wrong, its fixes look that much older.

## Test
`interop/test_gps_backlog.py`, in which `test_open_2661_nor_does_the_first_start_after_a_boot` is the expected failure.
