Status: fixed

# 2424: The console put a missing person at a namesake's position

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
Two posts that were apart each enrolled a Lee. The one who missed an evacuation was listed under the other's crew, 89 km away. In TAK the two had one marker.

## Cause
The picture and the markers were keyed by name, so the last bearer stood for all. The tree, the map, the list of those out of contact and the counts of two units of one name had the same fault.

## Fix
Each bearer of a shared name has a key of its own in the picture, and a marker of its own in TAK. A roll call's name is matched to a bearer by the crew, position and presence in `last_seen`. A list that has no `last_seen` gives a shared name no position. The tree counts a unit with a shared name from the picture, and the question before an order counts all the bearers.

## What failed, or was set aside
To draw only the row from `last_seen` would have left the map, and a press on the row, at the wrong person.

## Cost
A roll call that has a shared name is read with `last_seen`. A page that has both units of one name shows no totals of readings for either.

## Test
The first two tests in `crates/console/tests/namesakes.test.js`, and `test_tak_namesakes`, failed before.
