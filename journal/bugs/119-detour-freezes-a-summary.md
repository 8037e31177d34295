Status: fixed

# 119: A detour froze a node's own unit's summary, and a bypassed ancestor's outage was never filled in

## Found by

A model testing from outside.

## How it showed

A device or crew that went round its live parent showed that parent's summary from before the detour, not stale. A crew that restarted while one of its devices went round it
kept a range for those ten seconds, though `ic` had them whole.

## Cause

Only divisions' summaries go up, so no unit on the detour held the parent's. Only a new upstream was given recent whole events, and a link down got none.

## Fix

The unit where the two ways meet has the same rows as the bypassed one. It works out that summary, dated by the bypassed unit's watermark, and sends it down the detour.
Adverts now name the crews of devices on a detour, so that it knows to. And 20 s after a unit attaches, it is given the recent events of its devices that are present but not on its side.

## What failed

- Sending the parent's own summary up would cost air on each uplink, and the parent can't tell a child on a detour from a dead one.
- Filling in at once would send a restarted unit all that its returning devices are about to bring it.

## Cost

One more summary on the detour's links in each period. The bytes were not measured.

## Test

In `spare_paths::detours`: `a_node_on_a_detour_gets_its_own_units_summary` and `an_outage_is_filled_in_on_a_crew_that_a_detour_bypasses`. Both fail without the fix.
