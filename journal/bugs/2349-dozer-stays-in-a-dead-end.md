Status: fixed

# 2349: A dozer that a cut-off team serves never asks `ic`

## Found by
A model that tested the fix of [2033](2033-single-resource-has-no-standby.md) on real processes.

## How it showed
A dozer's relay died. It reached `ic` and a team that was cut off, and took a berth at the team. After 100 s it had no evacuation, and `ic` lacked its mayday.

## Cause
It asked for a berth only while it reached no unit, and a higher unit answered only such a radio.

## Fix
While its own relay is lost, it asks until it reaches a post. A higher unit answers by the same rule as a crew: if it leads further.

## What failed
Nothing else was tried.

## Cost
One dozer can leave a berth at several units.

## Test
`units::hosted::a_dozer_leaves_a_berth_that_leads_to_no_post`, which was written with the fix.
