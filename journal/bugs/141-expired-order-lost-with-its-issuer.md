Status: partly fixed

# 141: One lost disk loses an expired order and its answers

## Found by
A model testing from outside, on real processes, by checking a record of faults under load against promise 13. Its case showed it in 4 runs of 4, and `5f514d1` has it too.

## How it showed
A crew behind a ridge gave an evacuation with an expiry, and a firefighter answered `unable`. The order expired, the crew lost its disk, and the ridge ended.
The radios still showed the order, but the crew and `ic` answered 404 for good. A cancelled order did come back.

## Cause
A device never handed back an expired body. No unit believes a device about an age, so the order would have stood again.

## Fix
A device now hands it to the issuer, which can prove the expiry by itself. The order is from before the issuer's start, so it has expired once that start is older than `expires_s`.
Until then the issuer leaves it with the device, whose comparisons offer it every 40 to 50 s.

## What is left
An order with a long expiry is missing from the units for that long after the issuer's start. It also stays missing while its only copies are on radios that have another upstream than the issuer, which has no test.

## What failed
The first version also made a signed cancellation wait for that proof. A tester found it, and `a_cancelled_order_needs_no_proof_of_its_expiry` failed on it.

Believing the device was ruled out on paper. A captured radio could then end an order that still stands, for all who have yet to get it, and the issuer can't tell that history from the honest one.

## Cost
By count, one copy of the order in each comparison of each of those radios while the issuer waits, in the lowest class.

## Test
In `ended_orders::last_copies`, `a_radio_gives_an_expired_order_back_to_its_issuer_and_revives_it_nowhere` failed without the fix. `open_an_expired_order_that_only_radios_hold_is_back_within_a_minute` shows the wait.
