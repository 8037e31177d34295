Status: fixed

# 2058: A relay that had signed much could not be called stolen

## Found by
A model testing from outside, on real processes, with the outside case `limits/busy_relay_cannot_be_called_stolen`.

## How it showed
After a division had cleared 1,400 maydays, `unit replace --stolen` was refused.

## Cause
The list of valid signatures had to fit one change.

## Fix
It goes in parts of about 400, by the code that a post's revocation already used (`Act::distrust`).

## What failed
The test at first seemed to show an evacuation held up for over a minute. It had read only the first page of an inbox of 1,400 entries.

## Cost
With 2,800 signatures there are eight parts. In the simulator an evacuation was confirmed within 10 s of the new relay's start. But the team had only two of the parts after 80 s, while the new relay fetched 1,400 notices.
The old relay's links are refused at once. A forged signature counts on a node until the part that covers it has come.

## Test
In `new_relays::any_key`, `a_relay_that_has_cleared_a_seasons_maydays_is_called_stolen_and_they_stay_cleared` failed without the fix. The case is right.
