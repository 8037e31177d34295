Status: fixed

# 141: One lost disk loses an expired order and its answers

## Found by
A model testing from outside, on real processes, by checking a record of faults under load against promise 13. Its case showed it in 4 runs of 4, and `5f514d1` has it too.

## How it showed
A crew behind a ridge gave an evacuation with an expiry, and a firefighter answered `unable`. The order expired, the crew lost its disk, and the ridge ended.
The radios still showed the order, but the crew and `ic` answered 404 for good. A cancelled order did come back.

## Cause
A device never handed back an expired body. No unit believes a device about an age, so the order would have stood again.

## Fix
A device hands the body to any upstream that lacks it, marked as *said to have expired* (`replica/commands/said_expired.rs`). Units pass it to each other with that mark, so it reaches the issuer from wherever the radio is.
They list it at once with its answers, as expired with the doubt `expiry_unconfirmed`.

To everything else the order is still missing. It is in no comparison of standing orders, no device is sent it, and no question gets it as an end. So any standing copy comes as it would have, and takes its place.
The doubt ends once the order's whole time has passed since a unit got it, or since its issuer's start.

## What failed
The first fix had only the issuer take it, and only once its own start was older than `expires_s`. A ten-hour order was then missing for ten hours, and for good if its radios had another upstream.

Its first version also made a signed cancellation wait for that proof. A tester found it, and `a_cancelled_order_needs_no_proof_of_its_expiry` failed on it.

Believing the device was ruled out on paper. A captured radio could then end an order that still stands, for all who have yet to get it, and the issuer can't tell that history from the honest one.
Our wrong guess was that a unit must either believe the radio or refuse its copy. It can list the copy and act on nothing.

## Cost
By count, one copy of the order on each link between its units, and one from each radio at each comparison until the expiry is proved. The radios' copies are in the lowest class. The disk's rows are unchanged.

## Test
In `ended_orders::last_copies`, `a_radio_gives_an_expired_order_back_to_its_issuer_and_revives_it_nowhere` failed without the fix. So did `an_expired_order_that_only_radios_hold_is_back_within_a_minute_and_in_doubt_until_it_is_proved` with only the first fix. `a_captured_radio_that_calls_an_order_expired_keeps_it_from_no_one` covers the lie.
