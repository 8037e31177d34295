Status: fixed

# K18: Memory grew with one device's open maydays

## Found by
It is the journal's own.

## How it showed
One device raised 2,000 maydays, and `ic` held all 2,000 in memory. Nothing would have stopped it at any number.

## Cause
A node keeps an entry in memory for each open mayday. Only the texts go to the disk, beyond the newest 64.

## Fix
A device that has 4,000 maydays open refuses the next with `forbidden`, and says to clear one. So none that it has confirmed is dropped, and none is refused
unless 4,000 have raised the same alarm. Every other node lists up to 8,000 of one device, which leaves room for a full list on a lost disk and another after it.

A full list keeps the lowest ids, and is `stale` until one is cleared or the radio is revoked. The rest stay with their device, and come with a comparison once there is room.

## What failed
Keeping the first 8,000 to arrive was rejected on paper. A captured device could give two crews different ones, and they would offer them to their strike team for good,
even after a revocation. With the lowest ids all nodes come to the same list.

A restarted crew left the maydays that displaced others from its full list to a later comparison, as if it were fetching back its own, so a team-mate's link stood idle for 2 minutes and 8,000 took about 610 s.
They now go down at once and take about 485 s (one seed, measured), where the test allows at least 610 s. The rest is the link: each has a 64 B signature, and 17 cross in a second.

## Cost
A client's 4,001st open mayday is refused. An honest device could pass 8,000 only by filling its list on each of three disks, without catching up on any. No format has changed.

## Test
In `event_limits`: `a_radio_refuses_a_mayday_only_while_thousands_are_open_and_all_of_those_are_listed` and
`a_captured_device_s_open_maydays_stop_at_a_limit_whichever_crews_it_gives_them_to`. Both fail without the fix.

They replace a test which wanted `ic` to hold under half of 2,000 open maydays in memory. That asked for one design, and would have passed a bound of half of any number.
