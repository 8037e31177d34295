Status: fixed

# 1581: A stranded single resource, and roll calls that stay partial

## Found by
A model testing from outside, on 80 to 93 real processes.

## How it showed
- In an incident on nets, a device worked directly for a division, whose relay was replaced at a new address. The device had no link for the remaining 165 s, lacked three orders, and gave no doubt.
- In three of five runs on links, a team was moved to another division and back. After 125 quiet seconds, `ic` still had the roll calls of its orders as `partial`, so a wait exits 3.
- A radio that joined the target of a cancelled order got the cancellation 146 s later. That is [820](820-newcomer-waits-for-a-cancelled-orders-words.md).

## Cause
The first has the steps and the symptom of [1720](1720-child-stranded-by-a-new-address.md), which was traced and fixed some hours after this file was written. We no longer have the first run's record.
We repeated it on real processes at `431e3c65`, with nets in the settings, no crew running, and emulated links that lost 30%. The device had all three orders in each of eight runs:

| after the replacement | seconds, in two runs |
| --- | --- |
| the old relay is dead | 26 and 29 |
| it runs on | 1 and 38 |
| the device starts on an empty disk | 18 and 21 |
| the device reaches only the new relay | 9 and 13 |

The second: a unit's advert names the issuers whose copies of receipts are late on its uplink. A team that has just been moved is often late, as it sends all its copies again.
If its old link ended before it took that advert back, the old division went on passing the name to `ic` until it forgot the team, 300 s later.
The simulator now shows the same reply for as long. The real runs were not repeated, so it is not proved that they had no other cause.

## Fix
For the second, only a live link's advert counts (`recovery/late_copies.rs`). An issuer behind a dead link is out of reach, which makes its roll calls `partial` in any case.

## What failed
Seven simulated runs moved a team away and back, three of them under load, and none showed the fault. Nor did 40 more, most with a slow uplink: a link that is too full to come level sends no such advert.
With two divisions the old link stays as a spare, and the advert is taken back. It takes three divisions, and a backlog on a link of the usual rate.

## Test
For the first, `season::new_addresses::a_dozer_beside_nets_finds_the_spare_of_a_burnt_relay`. For the second, `units::moves::a_team_that_leaves_its_division_with_a_backlog_keeps_no_roll_call_partial`.
