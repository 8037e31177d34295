Status: fixed

# 2434: TAK painted an area's holes red

## Found by
A model testing the clients from outside, on real processes.

## How it showed
A hole looked like a part of the area to be left.

## Cause
Only the outline was sent, as few apps can show holes.

## Fix
One line goes round the outline, out to each hole, round it the other way and back. It has not been tried in an app.

## What failed, or was set aside
A shape for each hole would lie on top of the red, and each would need erasing.

## Cost
A red line joins each hole to the first corner.

## Test
`test_a_hole_is_left_out_of_the_shape` in `test_tak_areas` failed before.
