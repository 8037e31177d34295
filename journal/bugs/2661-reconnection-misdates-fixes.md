Status: fixed, but for a limit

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

While the kernel says that the machine's clock is synchronised (`adjtimex`), a fix is also at least as old as that clock shows. This bound is applied to each fix and is not remembered, so a time server that was wrong leaves no trace.
A receiver that is over a day behind has a wrong date, as after its count of weeks has wrapped, and is not judged by it.

## The limit
With no synchronised clock, a backlog that is there at the first start after a boot passes for prompt until it drains. The next section has the proof. The same holds if the lagging receiver is itself what sets the machine's clock.

## What failed
After a boot, the machine's wall clock is the only other witness. A receiver whose sentences lag by 30 s gives the same bytes at the same times as a prompt one on a machine whose clock is 30 s fast. To date the first fix by that clock was weighed, and not built. A radio with no time server would then have no recent fix for as long as its clock is fast, and would take every order to an area.

A plain call of `adjtimex` would have stopped every GPS radio whose systemd unit was not replaced, as `@system-service` kills a process for that call. So a child process asks first, and the new unit allows it. That was read in systemd's lists, and not run under systemd.

## Cost
If a receiver's clock is set back during a break by less than the break's length, and the machine's clock is wrong, its fixes look that much older.

## Test
`interop/test_gps_backlog.py`, in which a preloaded library gives the kernel's answer. `test_nor_does_the_first_start_of_a_machine_whose_clock_is_synchronised` was the expected failure.
