Status: fixed

# 321: A 911 that was lost with a disk is told as cleared

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
The radio lost its disk before the mayday had left it. The handset was told that it was cleared, though command never had it.
`5f514d1` is wrong too, so the fix of 308 is incomplete.

## Cause
The gateway took a mayday that was missing from a whole, current list for a cleared one. The API had no way to ask for the clearing itself.

## Fix
`GET /v1/maydays?id=` says whether the node holds a clearing, and nothing else ends a mayday in the gateway. That replaced the reads of rosters and
crews' lists with which it used to guess.

The gateway keeps the alert of each open call. If the radio has neither the mayday nor its clearing once it is current, or after 30 s in which it has
reached some unit, the chat says `LOST` and the alert is raised again. A cancel marks a lost call as cancelled, so it is not raised, and is cleared if it comes back.
The lost mayday's alert stays on the map until the call that stands for it has ended.

## What failed
These were ruled out on paper. Going by whether the radio had contact fails, as a radio takes up to 75 s to notice that it has none. Raising at once after a lost disk doubles
every call that the crew is about to hand back. Waiting for a current list alone keeps the call from a crew that is itself cut off.

## Cost
One local read for each mayday that a list lacks. With only the crew in reach, the test has the call there after 32 s. A mayday that had got beyond a ridge, and that no one in reach
holds, is raised a second time, even if it was cleared there. A mayday that was not raised through this gateway is told as lost, and is not raised again.

## Test
`LostCallTest` in `interop/test_tak_memory.py`, the last part of `interop/test_tak_story.py`, `only_a_clearing_clears_a_mayday_and_one_that_is_listed_again_is_open_again` in `crates/tak`, and
`maydays::a_read_by_id_tells_a_cleared_mayday_from_an_open_one_and_from_one_that_is_lost`.
