Status: fixed

# 2530: A list of maydays stays partial until the next frame happens to go

## Found by
The gate's seed 54 on a fixed tree, after a redraw of its losses.

## How it showed
A radio called its list partial two seconds after the last held-back mayday had crossed. That was only late.

## Cause
Each frame says whether maydays are held back. Nothing was sent when that ended, and a quiet link has a frame only every few seconds.

## Fix
A private link whose last confirmed frame may have been marked is probed every 300 ms, once there is nothing to mark.

## What failed
Nothing else was tried.

## Cost
About two short frames each way, on each link that had a marked one.

## Test
`passing_marks::a_crew_mates_list_is_whole_as_soon_as_the_held_back_maydays_are_in`.
