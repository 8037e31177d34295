Status: fixed

# 3322: Undated fixes push out another source's point that was placed by hand

## Found by
A model that had not written the code, [on real processes](../outside-check-void-records-and-fixes.md).

## How it showed
A handset was placed by hand inside an area. The radio's own source gave 130 fixes of unknown age, and a minute later a dated one outside. The radio was spared.

## Cause
A device keeps 128 fixes, and dropped the oldest. A dropped one binds for a minute, which is right only for a measured fix.

## Fix
The oldest measured fix is dropped. A point by hand goes only if all 129 are such points.

## Test
`no_number_of_another_source_s_fixes_pushes_out_a_point_by_hand`. It failed without the fix.
