Status: partly fixed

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
A late copy no longer passes for whole. The lower end of a link names in its advert the issuers whose receipts have waited there for 10 s, and each unit above passes that on (`recovery/late_copies.rs`).
Their roll calls and tallies then have `partial.behind`. [Roll calls](../roll-calls.md) has the options. The copies are as late as before.

## What failed
No fix of the lateness was tried.

## Cost
By count, 1 B on each advert, and one more advert on each link above whenever the set changes.

## Test
`open_deadlines::open_ic_has_the_lower_units_roll_calls_in_time_across_a_nearly_full_uplink` is expected to fail.
`roll_calls::sight::no_copy_of_a_roll_call_passes_for_whole_while_its_receipts_wait_on_a_full_link` fails with the planted bug `pass-a-late-copy-for-whole`.
