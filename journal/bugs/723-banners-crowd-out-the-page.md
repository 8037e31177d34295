Status: fixed

# 723: Three long evacuations left a unit's page 32 px

## Found by
A model testing from outside, in the console.

## How it showed
At 1366 by 650 the maydays and roll calls could not be reached, and nothing scrolled.

## Cause
Banners were as tall as their text, in a frame as tall as the screen.

## Fix
Warnings get at most 16% of the height, and evacuations 22%, side by side. Each scrolls within that. See [the layout](../console-layout.md).

## What failed
Stacking the evacuations in one bounded pane was ruled out on paper: the first one's text would hide the other two.

## Cost
Nothing on the air or the disk. A banner shows three and a half lines of its text until it is scrolled.

## Test
`desk-view.test.js`: "three long evacuations from above…". It fails on `ab17874`.
