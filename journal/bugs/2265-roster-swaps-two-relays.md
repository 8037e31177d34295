Status: fixed

# 2265: The roster swapped two namesakes whose people had changed places

## Found by
A model testing from outside, on real processes: the outside case `roster_swaps_namesakes_relays`.

## How it showed
Two teams each had a `Crew 1`, and their engines changed places. The roster moved both crews, and gave each the other's address.

## Cause
The fix of [2061](2061-roster-sends-radios-astray.md) let devices count for more than a parent in every case.

## Fix
They do so only if the file has no unit of that name where the candidate is now. A relay's address counts as much as a device.

## Test
`daily_roster::namesakes_stay_where_they_are_when_only_their_people_change_places` failed without the fix.
