Status: fixed

# 2083: A roll call listed people under another team's heading

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
It showed after a crew was moved or added.

## Cause
`byTeam` wrote a team's heading at its first crew, and took its other crews to follow. Units are listed by id, which a move does not change.

## Fix
People are grouped by team first. One who works directly for a higher unit is under that unit, and not under its parent. Those whom the picture lacks were also under the last team's heading, and now have their own.

## Cost
None.

## Test
In `crates/console/tests/moves.test.js`: "a roll call has each person under their own team after a crew has moved". It failed on the released build.
