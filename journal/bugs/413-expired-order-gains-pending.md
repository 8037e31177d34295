Status: partly fixed

# An expired order gained targets

## Found by
A model testing from outside, on real processes.

## How it showed
Everyone confirmed an evacuation, and it expired. A radio that joined the crew 25 s later was pending from then on.

## Cause
A roll call took today's members for targets, whether or not the order had expired.

## Fix
A roll call leaves out a device only on proof that it came after the expiry. The issuer has that when a card's move is surely later, and none of its stays was in the target. A card's time now has a bound on each side, so that
a paused relay can't make a move look late. `ic` has the proof when it enrols a radio. Either records it as a receipt, so every node agrees and no restart loses it.

**What can't be known.** A radio joins out of range, before the expiry or after, and restarts. Its time is lost, and every node ends in one state. It stays pending, as a missing name is the worse mistake.
So does one that has placed itself again, or moved on within the target, before the issuer has heard.

## What failed
Going by the issuer's list once the order had expired. That dropped real targets (bug 414), and was undone.

Listing no one after an expiry. An issuer that was cut off until then would name none of those who missed the order, which is the worse mistake.

## Cost
By count, one receipt for each latecomer and expired order, and 1 or 2 B on a card whose move has a time.

## Test
`last_word_roll_calls::an_expired_order_gains_no_target` and `an_expired_order_gains_no_target_when_its_issuer_restarts`. Three more there hold that no real target is dropped.

`open_an_expired_order_gains_no_target_whose_restart_has_lost_the_time_of_its_move` shows what is left.
