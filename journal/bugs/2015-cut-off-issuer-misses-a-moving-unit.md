Status: open

# 2015: An evacuation from a cut-off issuer misses a unit whose move was under way

## Found by
Reading, during the fix of [2004](2004-paper-move-drops-an-unheard-radio.md).

## How it shows
A division is cut off, and `ic` moves one of its teams. The division evacuates before the team has saved the move. The team saves it without the order. After the heal its radios never get the order.
They are named as `left`, so no wait succeeds.

## Cause
An issuer knows when a move was made, and not when it was saved. So it has an order follow only if that came before the making, and only while it can still date both.

## What was tried
Nothing was built. Following every pending radio would evacuate a team that had left long before, which `a_second_move_does_not_bring_back_the_orders_of_a_division_that_a_radio_has_left` forbids.
The next step is to give a unit's word on its move an age.

## Test
`roll_calls::on_the_ground::open_an_evacuation_follows_a_unit_that_was_moved_just_before_its_cut_off_issuer_gave_it`.
