Status: fixed

## Found by

The journal's own caveats, as K16.

## How it showed

`summary` gives a mean of 180 for a direction of 350 and 10, if the reading's name has none of the usual words.

## Cause

The catalogue does not say which readings are directions, so the verb goes by their names.

## Fix

The plain mean of directions is far off only if they lie on both sides of where the numbers wrap, and then they span over half of the circle.
So the verb and the console also give no mean if a reading's values fit on a circle of degrees, radians or mils, and span over half of it.
A name that ends in a known unit, such as `_l` or `_kph`, keeps its mean. This is a safe guess, which may withhold a mean that was right.

## What failed

Hiding the mean of every reading between 0 and 360 would hide those of batteries and temperatures. A mark in the catalogue was ruled out on
paper, as it would leave the wrong mean wherever no one had set it.

## Cost

A reading with no known unit in its name has no mean while it spans, say, 1 to 5 or 10 to 300. Its least and greatest are still shown.

## Test

`a_direction_with_an_unusual_name_has_no_mean`, and "a direction has no mean" in `claims.test.js`. Both failed before the fix.
