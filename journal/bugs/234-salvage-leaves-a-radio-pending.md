Status: fixed

# 234: After a salvage, a radio with the evacuation in its inbox stayed pending and could not answer

## Found by
A model testing from outside, on real processes.

## How it showed
An order arrived while the radio could hear but not be heard. It was killed, and the order's row was damaged. Two minutes after it was back in touch, `ic` still had it as pending, and `unable` was refused with 404.

## Cause
A start makes the receipt again from the inbox only if the order's row is there. When the order came again the inbox had it already, so no receipt was ever made.

## Fix
Whenever it looks at its inbox, a device gives a receipt for each entry whose order it holds and has none for. The entries of bug 225 get theirs the same way.

## Cost
A look-up for each entry whose order has not been swept. It was not measured.

## Test
`an_order_whose_own_row_is_lost_is_confirmed_and_can_be_answered`, in `crates/sim/tests/salvage/`.
