Status: fixed

# A cancelled reassignment stayed pending for a radio that was present

## Found by
A model testing from outside, on real processes.

## How it showed
Behind a ridge a team sent a radio to another team. `ic` reassigned the radio's old crew, and cancelled that. After the heal the radio was pending for good.

## Cause
Nodes with the order's body found that it followed the radio, and so held back the receipt that lists it. Nodes with only the cancellation could not tell that it was for that radio.

## Fix
That receipt is held back only from a device that the command's header alone shows to be a target.

## What failed
Nothing else was tried.

## Cost
One more receipt for each device that a reassignment follows out of its target.

## Test
`last_word_roll_calls::the_cancellation_of_a_reassignment_follows_one_whom_another_has_taken_away`.
