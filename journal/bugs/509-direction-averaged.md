Status: open

## Found by

The journal's own caveats, as K16.

## How it showed

`summary` gives a mean of 180 for a direction of 350 and 10, if the reading's name has none of the usual words.

## Cause

The catalogue does not say which readings are directions, so the verb goes by their names.

## Fix

None. It needs a mark in the catalogue, and that mark in the summary's reply.

## What failed

Hiding the mean of every reading between 0 and 360 would hide those of batteries and temperatures.

## Cost

None.

## Test

`open_a_direction_with_an_unusual_name_has_no_mean` is expected to fail.
