Status: fixed

# 2246: Orders to lists of others hold up an evacuation on a net

## Found by
A model that tested from outside, with the case `lists_for_others_hold_up_an_evacuation`.

## How it showed
`ic` gives 45 notices at once, each to a list of 500 radios of `d2`, and then evacuates a crew of `d1`. That takes 65 to 70 s, and 3 s if the notices name `d2`.

## Cause
The tester read it from the code. A list's header names the issuer's whole unit, so no gap can stand for it, and every radio fetches every list before it shows a later order.

## Fix
A gap already names a set of targets, so it can name a list. A node that passes a list down to a side where no one is on it owes that side such a gap, which rides with the next order.
The list itself still goes, so that comparisons, cancellations and moves work as before. But unless it is an evacuation it goes in the roster's class, behind all orders.

With 45 lists of 1,000 characters on `2x1x2x5`, the slowest evacuation of four seeds took 33 to 61 s, and now takes 0.6 to 3.7 s. The tester's own script was not at hand, so it was not run again.

## What failed
The first try chose the class for each device. Crew-mates then had one notice in two classes, so their net said it twice, and those on the lists were late on three seeds of three.
The class now goes by the whole strike team.

On one seed the evacuation still took 16 s. It had come without its gap, and the bursts of its own roll call took no gaps. They now do.

A header that names the smallest unit around the list was not built, as a listed radio can move out of that unit.

## Cost
A gap of about 15 B for each burst of lists. The lists still use the air of every net. A listed radio that moves to another team during such a burst gets its notice behind that team's roster.

## Test
`nets::an_evacuation_does_not_wait_for_notices_to_lists_of_another_division`.
