Status: fixed

# A replacement had `left` without an order that its call sign had confirmed

## Found by
A model that tested the fixes from outside, on real processes.

## How it showed
A radio confirmed its crew's order, moved on, and was replaced. The roll call then said for good that it had left without the order.

## Cause
The fix of 410 lists the successor of every listed radio, even of one that had confirmed, and a replaced radio's receipt no longer counts.

## Fix
A successor that the order does not bind has not left, if an earlier radio had confirmed it. At first it was left out, which was bug 419. A cancellation still follows the successor.

## What failed
Listing fewer successors was rejected, as the old radio's receipt can arrive after the list is made.

## Cost
No traffic or format changes.

## Test
`last_word_roll_calls::a_replacement_has_not_left_without_an_order_that_the_last_radio_confirmed`.
