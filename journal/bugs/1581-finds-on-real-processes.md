Status: partly fixed

# 1581: A stranded single resource, and roll calls that stay partial

## Found by
A model testing from outside, on 80 to 93 real processes.

## How it showed
- In an incident on nets, a device worked directly for a division, whose relay was replaced at a new address. The device had no link for the remaining 165 s, lacked three orders, and gave no doubt.
- In three of five runs on links, a team was moved to another division and back. After 125 quiet seconds, `ic` still had the roll calls of its orders as `partial`, so a wait exits 3.
- A radio that joined the target of a cancelled order got the cancellation 146 s later. That is [820](820-newcomer-waits-for-a-cancelled-orders-words.md).

## Cause
Neither of the first two is traced. By reading, the second is a name that stays in `recovery/late_copies.rs`.

## What failed
Seven simulated runs moved a team away and back, three of them under load, and none showed the fault. The real runs also moved crews into or out of that team, and replaced relays.

## Test
None.
