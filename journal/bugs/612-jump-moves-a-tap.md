Status: fixed

# 612: A jump of the list moved a tap to another order

## Found by
A model testing from outside, in the console.

## How it showed
A cancellation scrolled a phone's list to the top. A tap that was aimed at a notice's Unable answered the evacuation.

## Cause
The guard began only when the order of the cards changed. Scrolling, banners and cards that change height move them too.

## Fix
`taps.js` measures where each answer's button is before and after every drawing and every scroll that the page makes. One that is new or has moved refuses taps for 0.7 s, and says so.
The holder's own scrolling and the keyboard are not held back.

## What failed
Starting the old guard at each known cause was ruled out on paper, as the next cause would be missed.

## Cost
Two layouts of a phone's page for each drawing; the time was not measured.

## Test
`taps.test.js`: "a tap answers nothing once the list has jumped, or a banner has pushed it down", which failed without the fix.
