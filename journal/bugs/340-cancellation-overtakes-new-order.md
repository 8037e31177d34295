Status: fixed

# 340: A cancellation overtakes the order that replaces it, and handsets get an all-clear

## Found by
A model testing from outside. Its script was lost, so the tests were written from its description.

## How it showed
Command issued a long evacuation, and then cancelled the old one. Handsets got `CANCELLED ... No order stands`, and the new evacuation after that.

## Cause
A cancellation is short and may cross first, and a device's inbox takes it ahead of an order that it still holds back. The gateway took an empty book for proof.

## Fix
No node can tell a lone cancellation from one whose new order is still on its way, so the gateway takes the safe answer. The end's chat says that a new order may be on its way.
It never says `No order stands`.

## What failed
Holding a cancellation until earlier orders have crossed was rejected on paper. It would delay cancellations behind any flood, and the two can take different paths.

The first fix gave the all-clear 60 s after the last end. A model testing from outside queued 110 or 170 long orders ahead of the new one, and got the all-clear at 65 s and the evacuation at 88 or 133 s.

## Cost
Handsets get no all-clear. The end itself is as prompt as before. A list from the node's API still lacks an order that is on its way, as it does for any new order.

## Test
`test_a_cancellation_that_overtakes_a_newer_order_is_no_all_clear` in `interop/test_tak_all_clear.py` failed before the first fix, and `test_no_length_of_quiet_gives_an_all_clear` before the second.
