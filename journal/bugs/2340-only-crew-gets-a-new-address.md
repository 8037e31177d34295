Status: open

# 2340: A child that reaches no other unit never learns its parent's new address

## Found by
A model that read the journal. It is the rest of [1720](1720-child-stranded-by-a-new-address.md).

## How it showed
It has not been run with a new address. Seed 91002762 shows the same with an added crew.

## Cause
A new relay has an empty disk, and no one can dial a device. The device asks other units, and may reach none.

## Fix
None yet. The one that was [built for 1003](1003-lost-disk-beside-an-added-crew.md) would also give a new relay its radios' addresses.

That would leave a child behind NAT that reaches no other unit, or a new relay that reaches no unit above it. Then neither end can have an address for the other, and the [proof of that limit](1003-lost-disk-beside-an-added-crew.md#the-proof-of-the-limit) holds.

## What failed
Nothing else was tried.

## Cost
None.

## Test
`units::lost_radios` has an expected failure with an added crew, and pins the limit. The simulator has no changing addresses.
