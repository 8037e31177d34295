Status: fixed

# 2662: A TAK fix with an error of 150 km counted as exact

## Found by
A model testing from outside, on real processes.

## How it showed
A handset reported a `ce` of 150000, or of 999, and its radio was spared an evacuation 500 m away (3 of 3).

## Cause
The gateway took 999, 9999 and everything from 99999 up for the unknown, which adds no margin.

## Fix
Only 99999, 999999, and 9999999 and up are the unknown. 999 and 9999 may be either, so the point is saved and the error widens the margin.

## What failed
Refusing 999 and 9999 was weighed. A program that means the unknown by them would vanish from the map.

## Cost
Such a program takes orders to areas up to 1 km or 10 km away.

## Test
`test_a_huge_error_is_not_taken_for_the_unknown` in `interop/test_tak_points.py`.
