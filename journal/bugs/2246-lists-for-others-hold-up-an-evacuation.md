Status: open

# 2246: Orders to lists of others hold up an evacuation on a net

## Found by
A model that tested from outside, with the case `lists_for_others_hold_up_an_evacuation`.

## How it shows
`ic` gives 45 notices at once, each to a list of 500 radios of `d2`, and then evacuates a crew of `d1`. That takes 65 to 70 s, and 3 s if the notices name `d2`.

## Cause
The tester read it from the code. A list's header names the issuer's whole unit, so no gap can stand for it, and every radio fetches every list before it shows a later order.

## Fix
None was tried. The header could name the smallest unit that holds the list, or a gap could carry the ids. Either changes who is a target after a move, and so is more than a matter of nets.

## Test
Only the outside case.
