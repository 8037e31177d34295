Status: fixed

# 6302: A page showed an old route's or an old order's all-clear

## Found by
A model that used the pages in Chromium.

## How it showed
1. A roll call that was open as another node changed the route stayed green. `orders OLD` also counted the safe.
2. A leader's panel kept "0 of 3 not safe" through a new evacuation, and could put one unit's heading over another's count.
3. `ic` showed a red "Cancelled: Evacuate everyone" above its own live order.

## Cause
Both pages held on to an order's id. The rule for a cancellation beside a live order looked only at orders from above.

## Fix
A roll call follows its evacuation, and an old route's has no lists of safety. A leader's panel turns to each evacuation that is new to it, and drops the read under way. It no longer has a chosen unit, as the radio chooses the relays, and its heading names all that it counts.

## Test
`overtaken.test.js` and `crates/cli/tests/safety.rs`.
