Status: fixed

# 4040: In half of all added crews, no mate could carry a stray

## Found by
Reading, while looking for a spare bit in a call.

## Cause
A call marked an escort's slots by setting bit 22 of an id, "which no node has". But the devices of added crews have ids of up to 27 bits, and about half have that one. Such a mate read another's id there, and never spoke.

## Fix
The mark flips the ten highest bits, and the steps between ids are signed. An escort in a founding crew takes as many bytes as before.

## Test
`a_call_can_list_an_escort_of_any_two_devices`, in `turns/src/errands.rs`.
