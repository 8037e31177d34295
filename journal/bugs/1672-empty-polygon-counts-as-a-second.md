Status: fixed

# 1672: An empty polygon held up an order to an area

## Found by

A model that [read the code against what it relies on](../outside-assumptions.md).

## How it showed

A file with one drawn polygon and one with no coordinates was refused for having two. No map would show its user the second.

## Cause

GeoJSON allows an empty geometry, and the library hands it on as a polygon with no rings.

## Fix

Those are skipped. An empty point is still refused by the library, with its line and column.

## Test

`every_form_in_which_a_map_saves_one_polygon_is_that_polygon` failed without the fix.
