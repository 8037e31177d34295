Status: fixed

# 153: A guest of another division never converged

## Found by
A model testing from outside, on real processes.

## How it showed
For as long as it was a guest, a radio showed everyone else in its division as absent, and its crew, team and division as out of reach. After a restart or a move it was stale for good.

## Cause
Presence, reach and the word on who has been heard are each cut down to what a side needs. All three went by that side's own units, and left out its guests' crews.

## Fix
All three now cover the divisions of a side's guests.

## Cost
The links from `ic` down to the host carry the presence of the guest's division. The bytes were not measured.

## Test
`guests::picture::a_guest_of_another_division_comes_to_show_its_own_as_it_is` failed without the fix.
