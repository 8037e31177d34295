Status: fixed

# 2432: A mayday that opened again after a theft was listed as cleared too

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
The caller's radio had one id under both `maydays` and `cleared`. Its handset's last word was that the mayday was cleared.

## Cause
The list of those that this start had seen end was never compared with the open ones. The gateway had no words for an opening, and a second clearing would have had the id of the first one's chat.

## Fix
`cleared` leaves out what is open, and has each mayday once. The gateway numbers each return of a mayday, tells the caller `OPEN AGAIN`, and puts the number in the subject of its next end.

## Cost
None.

## Test
`test_a_mayday_that_a_thief_cleared_is_open_again_until_it_is_cleared_again` in `test_tak_thefts` failed before.
