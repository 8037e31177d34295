Status: fixed

# 2404: The roster sent a radio to a crew whose relay had never run

## Found by
A model testing from outside, on real processes.

## How it showed
A roster added a crew with one new radio, and moved an old radio there. Once the new radio was on, the next run ordered the old one to a relay that had never started.

## Cause
A neighbouring crew served the new radio, so its crew had a summary, and that passed for word from the relay. Bug 2061 had mended this only for higher units.

## Fix
A crew must be in reach too, as every other unit must.

## Cost
A radio is not sent to a crew whose relay is dead either, until a later run.

## Test
`no_radio_is_sent_to_a_crew_that_only_has_a_radio_which_a_neighbour_serves`, which failed without the fix.
