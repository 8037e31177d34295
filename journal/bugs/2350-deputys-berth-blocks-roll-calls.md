Status: fixed

# 2350: No roll call is whole without a deputy that once served a dozer

## Found by
A model that tested the fix of [2033](2033-single-resource-has-no-standby.md) on real processes.

## How it showed
A dozer reached only the deputy for 25 s, and came home. Once the deputy had died, roll calls of everyone were `partial`, and `stale` after a restart of `ic`.

## Cause
The deputy's berth was a division like any other, whose crew had to answer.

## Fix
That division is no one's child, like the deputy itself. No device can be put in it, so no reply needs its word. A device that moves itself to the deputy goes to `ic`'s hosted crew.

## What failed
Retiring a berth once it is idle was weighed. The host may die first, and has only four ids for it.

## Cost
None. A dead division or team that has had a berth still makes roll calls `partial` until it is replaced, as a device can join that one.

## Test
`units::hosted::a_roll_call_is_whole_without_a_deputy_that_once_served_a_dozer`, which was written with the fix.
