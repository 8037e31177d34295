Status: fixed

# 322: A revoked team-mate's mayday goes out as cancelled after a move

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
When the gateway's radio changed team, the open mayday of a revoked team-mate was sent to handsets as cancelled.
`5f514d1` is wrong too, so the fix of 308 is incomplete.

## Cause
A mayday that left the list counted as cleared if its caller was still on the roster. A revoked caller is on no roster, so it was exempt from that check.

## Fix
As for [321](321-lost-mayday-told-as-cleared.md), only a clearing that the node holds sends a cancel. The roster is no longer asked.

## What failed
Dropping the exemption alone would have left the alert of a revoked caller on the map after a true clearing.

## Cost
That of 321.

## Test
`test_a_revoked_callers_mayday_is_not_shown_as_cancelled_when_the_radio_leaves_its_team` in `interop/test_tak_memory.py`.
