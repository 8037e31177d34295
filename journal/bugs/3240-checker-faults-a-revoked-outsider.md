Status: fixed

# 3240: The checker faults a revoked radio that was outside an area

## Found by
Swarm seed 110000530, at `431e3c65`.

## How it showed
A roll call "named a radio as outside, with no word of it". The node had it under `released` with `was_outside`, as documented.

## Cause
The checker. It excused a retired radio's silence, and not a revoked one's. The history also did not say whether a name came from `outside_names` or from `released`.

## Fix
The history has the list `released_outside`. For a radio on it, the last word must be from the 60 s before its revocation. Excusing every revoked radio would have passed a node that goes on counting one as plainly outside.

## Test
The checker's `a_revoked_radio_stays_outside_in_silence_only_as_released_and_if_its_word_was_fresh_then`. The reply is still wrong if the radio is not shown as released, was never revoked, or had been silent for over 60 s when it was.
