Status: fixed

# 941: A cancellation has no one pending, though a replaced radio showed the order

## Found by
Swarm seeds 6005624 and 6006362, at `c4b22577`.

## How it showed
A radio joined an order's target, showed the order, and was replaced 60 ms later. `ic` had yet to hear of the move, so the new radio began in the old crew. The order was cancelled.
The roll call was whole, and had the name as `applied` and not as `pending`. The new radio never showed the cancellation.
In the second seed the new radio was outside the target too, and the issuer had lost its disk just after the old one showed the order.

## Cause
`list_heir` in `sync/listed.rs` lists a new radio only where the last was *listed*. One that confirmed without ever being listed passes on its receipt alone.
The heir is then among the `inherited` of `views/roll_call.rs`, whom `pending` leaves out, and no cancellation follows it.

## Fix
The issuer and `ic` list the heir of any radio on `APPLIED` or `SHOWN`, whichever of the receipt and the enrolment comes first: in `list_heir` and in `pass_outcome_to_heirs`.

## Test
`a_cancellation_follows_the_heir_of_a_radio_that_showed_the_order_and_was_never_listed` in `roll_calls::visitors` failed before the fix. Both seeds are in `scenarios/once-failed/`.
