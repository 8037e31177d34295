Status: open

# K29: `ic` is late with lower units' commands on a nearly full uplink

## Found by
It is the journal's own.

## How it showed
Five units each gave 15 commands a minute, over half-duplex 4.8 kbps with an outage of 25 s. When the extension ended, `ic` still had devices as
pending that the issuer had as applied, in 20 runs of 20. Some of those commands were three minutes old.

We saw late roll calls, and did not see a command itself missing. Eight teams on 20 kbps, with 25 or 40 commands a minute each and a longer outage,
were in time in 6 runs of 6.

## Cause
Not traced. Copies for the archive [go behind other classes](../returns.md), and the extension counts nothing for their receipts.

## Fix
None yet.

## What failed
No fix was tried.

## Cost
None, as nothing has changed.

## Test
`open_deadlines::open_ic_has_the_lower_units_roll_calls_in_time_across_a_nearly_full_uplink` is expected to fail.
