Status: fixed

# 2406: A killed replacement lost its folder's settings

## Found by
A model testing from outside, on real processes.

## How it showed
In 4 of 28 kills, the repeat of a replacement exited 0 with a `node.toml` that lacked the `gps` and `api` of the old one.

## Cause
The old folder is set aside before the new one takes its place. A repeat after a kill between the two found no folder to take settings from.

## Fix
With no folder in place, the settings come from the last one of that name that was set aside.

## What failed
An atomic exchange was ruled out by reading. It would leave the old disk in the draft, which the next verb removes.

## Cost
None.

## Test
`a_replacement_that_was_killed_with_the_old_folder_set_aside_keeps_its_settings`, which failed without the fix.
