Status: fixed

# 710: A cut-off team's cancellation does not reach a radio that has left it and is still in range

## Found by
A model testing from outside, on real processes.

## How it showed
A radio had its strike team's evacuation, and joined another team. The first team was behind a ridge, and cancelled the order. The radio could still hear that team's crew, but had dropped the link, and showed the evacuation for as long as the ridge lasted.

## Cause
A radio kept or sought a link only towards the units that are above it now.

## Fix
A unit that can cancel an order which the radio has shown counts as needed, like one above it (`router/former_units.rs`). That lasts until the order expires, or a minute after its cancellation has been confirmed.
The existing rules then keep or find a crew in that part of the tree, and send to it. The receipts say which orders those are, so it also holds for a radio that has lost its disk.

A radio is told which units are in reach only for its own division. So for another division's unit it hails three crews a second for as long as that order stands. Two are of the teams that it has been with.
A crew answers only if it has another root than the radio, so a whole tree costs no handshake.

## What failed
These were ruled out on paper.

- Keeping the old link until the order ends. It does nothing after a restart, and a crew that is out of range gets a hello a second, which is six times a hail.
- The full search, at 8 hails a second. It would take over 300 B/s for hours, on a radio that nothing is wrong with.
- Having the cut-off crew call its leavers. It has no address for a radio that has restarted, and a call is not signed.

## Cost
By count, about 120 B/s on a radio that has left its division with a standing order of that division, or whose old team is out of reach. No other radio pays.
The search covers 60 crews a minute besides the teams that the radio has been with. Beside any other crew of a larger division, the cancellation can be late.

## Test
All three tests of `ended_orders::leavers` failed without the fix. They cover a crew, a team and a division as the issuer, a ridge before the move and after it, a lost disk, and the end of the link.
