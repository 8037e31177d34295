Status: fixed

# 112: An ancestor or team-mate that only a third crew could reach got no mayday

## Found by

A model testing from outside.

## How it showed

A strike team's relay and one crew were behind a ridge. A device of another crew heard that crew, and reached `ic` by its own. Its mayday never came to the strike team.
Likewise a crew that was cut off from every unit never listed the mayday of a caller that it could hear.

## Cause

A device sent to its own crew and to one better one. It told other crews of a mayday only while no upstream led above a crew.

## Fix

Each crew tells its devices the top of what it reaches. If some unit above a device is out of its upstreams' reach, and another crew has for 10 s had a different top that is
high enough to have that unit under it, the device sends there too (`router/islands.rs`). A caller also tells every crew whose top differs from its upstreams' of its maydays and their clearing.

## What failed

Sending everything to any crew with a different top would put a whole team's telemetry on a lone crew that has no use for it. Without the 10 s, each restart of a unit
would start comparisons with every crew, as they learn of it at different moments.

## Cost

Such a device sends its events once more for each part of the incident that it joins. That was not measured. A cut-off crew hears of a clearing from the caller for 120 s only.
The fix of [707](707-team-mate-in-range-misses-a-mayday.md) has since replaced the caller's part of this, and has no such limit.

## Test

In `spare_paths::detours`: `an_ancestor_that_only_a_third_crew_reaches_gets_a_mayday` and `a_cut_off_crew_hears_of_a_mayday_and_its_clearing_from_the_caller`. Both fail without the fix.
