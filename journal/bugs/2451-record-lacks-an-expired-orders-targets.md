Status: fixed

# 2451: The record has no targets for an order that expired on its way

## Found by
A model that tested real processes at `10142a9f`.

## How it showed
A cut-off deputy evacuated everyone with `expires_s: 10`. After the heal, `ic`'s roll call had both radios pending, and its record had no `targeted` line.

## Cause
For an order that comes after its expiry, the record went by the issuer's list alone, as today's members may have come later. But a post keeps no list for an order to everyone, or to a device.

## Fix
Without a list, the record goes by the roster, since no one can move into such a target. Only an enrolment can have come later, so an enrolled radio gets `maybe_targeted`.

## What failed
We weighed `targeted` for all but those who are known to be late, as in the roll call. That word can come after the order, and a line can't be taken back.

## Cost
A radio that was enrolled long before such an order is only `maybe_targeted`.

## Test
`record::hindsight::an_order_that_expired_on_its_way_has_its_targets` fails without the fix.
