Status: fixed

# 2823: The orders of a void relay that no post has held have no doubt

## Found by
The model that fixed bug 2822, by reading. It has been shown only in the simulator.

## How it showed
A stolen `ic` replaces a relay while the deputy is cut off, and that relay gives an order. The deputy revokes `ic` before it has heard of this, which takes `--stale`. The radios keep the order with no doubt.

## Cause
Only a post can sign the word that a key is stolen, and no post learns this key, as the void change is refused everywhere.

## Fix
[Void records stay](../void-records.md). A node that took the relay's order still has the void change, so it shows the doubt itself. It also passes the order to the posts with that change, which any unit can check.

## Test
`an_order_of_a_void_relay_that_no_post_has_held_is_doubted`, in `crates/suites/tests/trust/new_relays/voided.rs`, was an expected failure.
