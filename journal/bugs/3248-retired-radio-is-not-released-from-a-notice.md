Status: fixed

# 3248: A retired radio is not yet released from an area's notice at the check

## Found by
Swarm seed 240000123, with `--audiences --extras`, at `d735505a`. [Its scenario](3248-240000123.toml) is late in the same way at `431e3c65`.

## How it showed
At the check, the roll call on `ic` of a notice to an area had not released `d2-s1-c3-u2`, which was retired. The checker counts that as late. No link was bad.

## Cause
The node. The radio had been retired, and had then joined a serving crew. It got the later notice there, and said that it was outside the area, which put it on the roll call.
It was then switched off, so that word lapsed, and it was `pending` for good. The rule that awaits a retired radio in a serving crew was meant for evacuations, and was applied to every order.

## Fix
Only an evacuation or a cancellation awaits such a radio (`Lookup::roll`). Any other order has it as `released`, once it has confirmed its retirement or has been retired as gone.

## Test
`roll_calls::retirees::only_an_evacuation_awaits_a_retired_radio_that_has_joined_a_serving_crew`.
