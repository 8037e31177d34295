Status: open

# 322: A revoked team-mate's mayday goes out as cancelled after a move

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
When the gateway's radio changed team, the open mayday of a revoked team-mate was sent to handsets as cancelled.
`5f514d1` is wrong too, so the fix of 308 is incomplete.

## Cause
`feeds/maydays.rs` does not count a revoked caller as having gone out of sight. That comes from reading.

## Fix
None has been tried yet.

## Test
It has none yet.
