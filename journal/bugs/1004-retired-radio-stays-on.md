Status: fixed

# 1004: A retired radio in a serving crew misses evacuations

## Found by
A test from outside, on real processes.

## How it showed
A radio moved to another crew behind a ridge, and `ic` then retired its old crew. It got no more evacuations, the wait said "4 of 4", and no node had a doubt. A radio that joined a crew after its retirement fared the same, and its own `status` said nothing.

## Cause
A retirement lists radios by where the post last knew them. Only those who had moved in were thought of.

## Fix
A retired radio whose card names a serving crew counts as still on the ground, and is an alarm until it is enrolled again or revoked. Any retired node says so in its `status`.

## What failed
At first every unit kept such a radio out of `released`. But only those that hold its card can know, so an issuer and `ic` disagreed in 2 of about 100 seeds. It now stays `released` on every order that does not await it. To refuse the move was weighed, but the holder would be there all the same.

## Cost
If such a radio is then switched off, it stays `pending` until it is revoked.

## Test
`units::retirements::a_device_that_had_moved_out_unknown_to_the_post_is_still_evacuated_and_is_an_alarm`, and `scenarios/once-failed/tree-2185.toml`.
