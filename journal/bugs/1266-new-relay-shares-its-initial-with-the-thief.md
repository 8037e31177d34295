Status: fixed

# 1266: A thief's resets pass for the new relay's, one time in 256

## Found by
`a_thief_at_the_new_relays_address_ends_none_of_its_sessions`, which turned red after an unrelated change of timing.

## How it showed
A crew opened 16 sessions in two minutes, where it should have opened none. Six other seeds of a like scenario were sound.

## Cause
A reset names its sender by the first byte of its key, and a new key depends on the time. This draw gave two relays of one unit the same byte, as a print in the writer showed.

## Fix
A post draws again until that byte differs from those of the unit's other keys. `post replace` does so against the last relay in its folder.

## What failed
We first suspected the summons, which the simulator had just begun to deliver. A longer name in each reset was only weighed: it changes the wire, and only makes this rarer.

## Cost
One more derivation of a key for each replacement. Two relays that two posts make unknown to each other can still share the byte. One more replacement ends that.

## Test
That test, unchanged, and `no_two_relays_of_a_unit_send_the_same_resets`, in which six of 64 first draws collide.
