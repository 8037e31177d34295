Status: fixed

# 2011: A relay that was packed before its retirement ended every all-clear, and no doubt said so

## Found by
A model that tested real processes from outside: the outside case `week/relay_packed_first_blocks_the_all_clear`.

## How it showed
Its radios confirmed the retirement through another crew. Every wait then failed for want of a unit that neither `status` nor `units` named.

## Cause
`may_not_know_retired` names only radios.

## Fix
The doubt `relay_may_not_know_retired` names each such relay, and says how to end the wait.

## What failed
The wait can't end by itself once the radios have confirmed. A relay that is behind a ridge with a newcomer looks the same.

## Cost
None.

## Test
`roll_calls::lasting::a_relay_that_was_packed_before_its_retirement_is_named` failed without the fix.
