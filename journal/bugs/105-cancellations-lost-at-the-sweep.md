Status: fixed

# A radio that was away for over an hour never got most of its cancellations

## Found by
A model testing from outside, on real processes.

## How it showed
Three evacuations were applied, cancelled while a radio was off, and swept. The radio returned, and its inbox got one cancellation. So did a radio that started from a backup.

## Cause
A radio learns of such a cancellation from the sweep, if the command is in its inbox. The first of a sweep's commands made the inbox forget them all.
A sweep also went only to those under its issuer, so it reached a mover by one comparison for each link, 45 s apart.

## Fix
The inbox forgets each command at its own turn. A sweep follows
every device in the roll calls that it ends. Most radios now get the cancellation itself, as the sweep waits for them (bug 604).

## What failed
Nothing else was tried. One case is left by design: a command with an expiry is swept only after it, and the sweep does not say that it was cancelled too.

## Cost
One sweep more on each link towards a mover. No format changed.

## Test
`sweeps.rs`: `a_disk_from_before_several_cancellations_gets_them_all_from_their_sweep`, `a_sweep_follows_a_radio_to_another_division`, and
a test of a lost radio with 65 and 641 orders. Each failed without the fix. The last is now `sweeps::a_lost_radio_gets_the_cancellations_of_hundreds_of_orders_that_it_had_confirmed`.
