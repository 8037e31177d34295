Status: fixed

# Replacing a leaver's radio took its name off the roll call

## Found by
A model testing from outside, on real processes.

## How it showed
An evacuation missed a radio that had just moved, and listed it as `left`. Once the radio was replaced its name was in no list, and the order read as complete.

## Cause
The list of targets has radios, and a read dropped those that were retired.

## Fix
A read puts each replaced radio's successor in its place. The issuer and `ic` also list the successor, so that a cancellation follows it.

## What failed
The read alone. The new radio would then be pending for a cancellation that nothing sends it.

## Cost
One receipt for each command that listed the old radio.

## Test
`last_word_roll_calls::a_leavers_name_stays_when_its_radio_is_replaced_and_a_cancellation_follows_the_new_one`.
