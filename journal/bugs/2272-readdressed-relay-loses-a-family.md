Status: fixed

# 2272: A relay with a new address can't dial, or be dialled, over IPv6

## Found by
A model that tested the fix of [2029](2029-relay-listens-at-its-old-address.md) on real processes.

## How it showed
A relay on IPv6 was given a DNS name. Every send to its IPv6 parent then failed, and a radio that restarted could not get back.

## Cause
It changed to `0.0.0.0`, and kept its second socket, which was now of the same family as the first.

## Fix
A relay on IPv6 widens to `[::]`, which takes both families. Any change closes the second socket too.

## Cost
None.

## Test
The daemon's `it_dials_both_families_after_a_new_address_of_the_other`, written with the fix. The tester's two cases failed before it, and pass now.
