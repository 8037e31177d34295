Status: fixed

# 2340: A child that reaches no other unit never learns its parent's new address

## Found by
A model that read the journal. It is the rest of [1720](1720-child-stranded-by-a-new-address.md).

## How it showed
Seed 91002762 showed it with an added crew. With the fix switched off, a radio on real processes never found its crew's new relay at a new address.

## Cause
A new relay has an empty disk, and no one can dial a device. The device asks other units, and may reach none.

## Fix
It is the one that was [built for 1003](1003-lost-disk-beside-an-added-crew.md#when-every-crew-that-knew-the-address-has-burnt), which had not been run with a new address. A crew leaves its radios' addresses with the unit above it.
That passes them to the new relay, which summons the radios.

That leaves a child behind NAT that reaches no other unit, or a new relay that reaches no unit above it. Then neither end can have an address for the other, and the [proof of that limit](1003-lost-disk-beside-an-added-crew.md#the-proof-of-the-limit) holds.

## What failed
Nothing else was tried.

## Cost
None beyond that of 1003.

## Test
`season::new_addresses::a_radio_that_reaches_no_other_unit_is_summoned_by_its_crews_new_relay`, on real processes. It failed when the unit above passed on no address.
