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
The link is too small for that load, whatever goes first. The division gets about 290 B/s of its air, of which 200 arrive. The copies alone are 160 B/s, at 130 B each,
before their receipts, the frames' headers and all that outranks them. With no telemetry at all, two runs of three were still late. The extension counts nothing for receipts or headers.

Near that limit it also mattered that copies [got a quarter of the air that they share with readings](../returns.md).

## Fix
A late copy no longer passes for whole. The lower end of a link names in its advert the issuers whose receipts have waited there for 10 s, and each unit above passes that on (`recovery/late_copies.rs`).
Their roll calls and tallies then have `partial.behind`. [Roll calls](../roll-calls.md) has the options.

While a list is partial for want of them, copies now get as much air as readings. These are the checks of convergence that failed with seeds 1 to 3, and the worst p99 of a position's age.

| commands a minute, from all five units | a quarter of the air | half | three quarters |
| ---: | --- | --- | --- |
| 20 | none, 23 s | none, 25 s | |
| 30 | none, 23 s | none, 21 s | |
| 40 | 0, 0 and 5, 28 s | none, 23 s | |
| 55 | 128, 93 and 109, 35 s | 41, 19 and 86, 43 s | |
| 75 | 136, 167 and 154, 29 s | 143, 147 and 146, 24 s | 134, 159 and 143, 42 s |

So the bound is between 40 and 55 commands a minute on this link. At 40, copies of 130 B are a fifth of its goodput. A division at the usual load uses a twentieth of a 20 kbps link for them.

## What failed
Three quarters of the air gained nothing more at the full load, and aged the positions.

## Cost
By count, 1 B on each advert, and one more advert on each link above whenever the set changes.

## Test
`open_deadlines::open_ic_has_the_lower_units_roll_calls_in_time_across_a_nearly_full_uplink` is expected to fail.
`roll_calls::sight::no_copy_of_a_roll_call_passes_for_whole_while_its_receipts_wait_on_a_full_link` fails with the planted bug `pass-a-late-copy-for-whole`.
