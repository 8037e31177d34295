Status: fixed

# 3925: A radio never uses a repeater that it has not learnt of

## Found by
[The outside check of reach](../outside-check-reach.md), on real processes with emulated radios, at `7735fdb4`.

## How it showed
Cut a crew's radios off, and order an evacuation. Then run `unit add r1 --repeater`, start it, and bring it in range, on nets with its radio on the crew's channel.

On nets and on links, no order or mayday crossed in 100 s. A team's relay that was cut off at the same time found that repeater in 9 s. So an aircraft that is called in for a lost crew can't reach it.

A radio that started on an empty disk did the same for 90 s, beside a mate that the repeater served. So did one that was killed 6 s after the repeater was added, and kept its disk.
One that had known the repeater for a minute used it after a restart. Each case was run once on nets and once on links.

## Cause
A radio dials only the units in its own tree, and a new repeater calls only units. The manual says to add repeaters before anyone is cut off.

## Fix
A new repeater sends radios its signed addition. On a net it does so while it hears one that seems to have no way up. On links a post hands it the addresses of absent radios in turn. See [the journal](../gaps-in-reach.md#a-repeater-that-a-radio-does-not-know).

On links that needs the radio's strike team to be in reach of a post, as the team keeps the addresses. If the team was cut off too before the repeater was added, the repeater must hear one of its relays once.

## Test
`links`: `new_repeaters`.
