Status: open

# 1130: A full division on nets does not become ready

## Found by
`sim` on `1x40x5x10` with nets for crews and teams, where every device writes its card at the start.

## How it showed
At `5228041b`, 115 of 2,242 nodes were not ready after 120 s. Under 120 s of load and 60 quiet seconds, at least one crew never caught up. Its team, the division and `ic` waited for it,
so `ic` gave no roll call at all. Every order still reached every device, in 623 ms at the median and 4,264 at p99. With four teams, every promise held on three seeds.

With `startup_s = 300` every node became ready. With teams, crews and devices cut off for 50 s, an order was then applied in 3,197 ms at p99 and confirmed in 9,272, and a mayday took 4,358.
After 60 quiet seconds, 16 reads of a summary were still inexact, and 10 of a roster were late. Those were not traced.

## Cause
A log of that crew's net showed this much. Several devices were owed over 1,200 cards a minute after the start, and later dropped out of the long broadcasts. They then fetched
scattered cards by comparison, each for itself and a dozen at a time. Their probes took 9.7 kB in 40 s, about as much as the cards. Why they dropped out was not traced.
It is likely that they turned to the standby for a while, which empties what their head has queued for them.

## What to try
- Keep a device with a head that it still hears.
- Once a comparison finds that a station lacks many cards, owe it them all, so that they go in long broadcasts.
- Let a crew be ready before each of its devices has the whole division's roster.

## Test
None: the smallest run that is known to show it takes over five minutes on eight threads.
