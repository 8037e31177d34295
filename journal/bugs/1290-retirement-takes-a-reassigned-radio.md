Status: fixed

# 1290: A retirement takes a radio that has just been reassigned

## Found by
A test from outside, on real processes. It was first listed as a limit.

## How it showed
`order reassign X --to NEW --wait && unit retire OLD` retired X, which then raised `retired_in_serving_crew`.

## Cause
A receipt is more urgent than a card, so the wait ends while the post's roster still has X in its old crew. A retirement listed radios by the roster alone.

## Fix
It leaves out each radio that has a receipt of a reassignment out of the unit, unless the radio has overruled that order or its card is already past it. If the order turns out not to move it, it stays on the roster with `needs_crew`, which is the safe side.

## What failed
To hold the receipt behind the card was weighed. It slows every roll call of a reassignment, and the two can take different ways up.

## Test
`units::a_retirement_spares_a_radio_whose_receipt_of_a_reassignment_has_overtaken_its_move`, which also checks that the race occurs.
