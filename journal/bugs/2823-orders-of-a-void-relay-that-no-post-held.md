Status: open

# 2823: The orders of a void relay that no post has held have no doubt

## Found by
The model that fixed bug 2822, by reading. It has been shown only in the simulator.

## How it showed
A stolen `ic` replaces a relay while the deputy is cut off, and that relay gives an order. The deputy revokes `ic` before it has heard of this, which takes `--stale`. The radios keep the order with no doubt.

## Cause
Only a post can sign the word that a key is stolen, and no post learns this key, as the void change is refused everywhere.

## Fix
None yet. A unit could pass the void change to the posts as evidence, as it does a thief's order.

## What failed
Nothing was tried, for lack of time.

## Test
`open_2823_an_order_of_a_void_relay_that_no_post_has_held_is_doubted`, in `crates/sim/tests/cluster/new_relays/voided.rs`, is expected to fail.
