Status: fixed

# 726: A roll call cut off each position's age

## Found by
A model testing from outside, in the console.

## How it showed
At 768 to 1366 px the age was replaced by an ellipsis. It is the first sign that a team has gone quiet.

## Cause
A row's two lines shared their columns, so "heard in the last minute" above took the room of the age below.

## Fix
Each line is laid out alone. The crew's name gives way first, then the coordinates, and the age never.

## What failed
Nothing.

## Cost
Nothing on the air or the disk.

## Test
`desk-view.test.js`: "a roll call shows each position's age at any width". It fails on `ab17874`.
