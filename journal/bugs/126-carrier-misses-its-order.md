Status: open

# 126: A radio that carries an order to a cut-off crew does not show it

## Found by
A model that tested the fix of [116](116-own-copy-vouches-for-itself.md) from outside. That fix caused it.

## How it showed
`ic` evacuated a crew behind a ridge. A radio of the next crew had the order, rebooted, and walked over to join that crew. The crew and its other radio
showed the order, from that very copy. The carrier listed it as standing, and its inbox stayed empty while the ridge lasted.

## Cause
A radio shows its own copy from before a start only once a unit has a copy from elsewhere. Promise 13 asks for that, and promise 5 asks that no one miss an evacuation.

## Fix
None yet.

## What failed
Undoing 116 brings back an evacuation that was cancelled while the radio was off. To the radio and its crew the two histories are the same, so no rule gets both right.
What is left to try is a repeat with a reason of its own, which tells the holder that the order may have been cancelled.

## Cost
None.

## Test
The expected failure `ended_orders::open_a_radio_shows_the_standing_order_that_it_has_carried_to_a_cut_off_crew`.
