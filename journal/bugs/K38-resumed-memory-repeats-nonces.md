Status: fixed

# K38: Memory that is resumed twice gives away a key

## Found by
It is the journal's own.

## How it showed
Two runs brought `ic` to the same state, as a snapshot of its memory would, and then gave evacuations with different texts. Both signatures had the
same nonce, from which anyone who holds them can work out the key.

## Cause
`ic` and the divisions publish the nonce of their next evacuation [ahead of it](../orders.md), so it can't depend on the text. A session's frames are
numbered from memory too, so their nonces would repeat as well.

## Fix
Every order has a plain Ed25519 signature, whose nonce follows from the key and the text. The two items that carried half of one ahead are gone from the wire.

Frames still repeat their nonces. CCM then shows a listener how two frames differ, but gives away no key.

## What failed
A nonce that is published ahead can't depend on the text, so no form of that saving is safe. For frames, the misuse-resistant ciphers in Rust's
libraries have tags of 16 B, which would add 8 B to every acknowledgment. That was not built.

The change drew every simulated loss afresh, and pinned seed 7604 was then late. [K25](K25-slow-catching-up.md) has what we did about that.

## Cost
An evacuation is 36 B longer on each hop, and devices no longer pay about 350 B for each renewal. When the saving was built, leaving it out took an
order's p99 from 350 to 449 ms. [The cost of the fixes](../cost-of-the-fixes.md) has today's figures.

## Test
`authentic_relay::memory_that_is_resumed_twice_signs_no_two_orders_with_one_nonce`, which was an expected failure before. The two tests of the short form went
with it. `a_captured_relay_cannot_forge_alter_or_cancel_a_command_from_above` tries the same lies on the full form.
