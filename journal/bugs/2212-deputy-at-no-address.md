Status: fixed

# 2212: `init` took an address for the deputy that no one could dial

## Found by
A model testing from outside, on real processes: the outside case `init_takes_a_deputy_address_no_one_can_dial`.

## How it showed
`--deputy=` took 0.0.0.0, a group's address, and another unit's.

## Cause
It skipped the checks that a roster's row has.

## Fix
It makes the same checks.

## What failed
The first fix used the check for where a node may listen, which allows 0.0.0.0.

## Test
`refusals::the_deputy_needs_an_address_of_its_own_that_can_be_dialled` failed without the fix.
