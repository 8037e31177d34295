Status: fixed

# 708: An order for no one read like any other

## Found by
A model testing from outside, on real processes.

## How it showed
Every device of a team had been reassigned. `order evacuate TEAM` printed the same line as for a team with people in it.

## Cause
The reply had no count.

## Fix
The reply has `devices`. If that is 0, `order` adds a line that starts with `NO ONE`. It still exits 0, as the order is saved and binds whoever joins.

## What failed
Nothing. The count was left off the usual line, from which scripts take the id.

## Cost
Nothing on the air. By count, about 12 B in the saved reply of a keyed order.

## Test
`roll_calls::sight::an_order_says_how_many_devices_it_is_for`, and `an_order_for_no_one_says_so` in the command line's `claims`.
