Status: fixed

# 2822: The deeds of a relay that a stolen post had made all stood

## Found by
A model testing from outside, on real processes.

## How it showed
A stolen `ic` replaced a division's relay, or added a division. That relay cleared a mayday, cancelled an evacuation and gave another. After `post revoke`, the mayday stayed closed, and no node had a doubt.

## Cause
Voiding dropped the change that gave the relay its key. The key was then unknown rather than stolen, so nothing that it had signed was weighed again.

## Fix
[Void records stay](../void-records.md) has since replaced this fix.

A post that drops such a change signs a `Distrust` of its key that keeps nothing (`sync/thefts/posts/made.rs`), and the relay then fares as any stolen one. Every other node that drops the change undoes that key's clearings by itself. The orders of a relay that no post has held are left, as bug 2823.

## What failed
With that alone, a post's cancellation of a void division's order was refused below, as the division had no authority any more. `is_within_authority` now leaves a void unit's orders to the check of signatures. Undoing the clearings in the very step that drops the change left the mayday closed below the division, so it is done in the step after.

## Cost
One change to the tree for each void relay and each post, kept for good. If a second revocation keeps a relay that the first has voided, its key stays distrusted, and the unit needs `unit replace`.

## Test
`a_relay_that_a_stolen_post_made_counts_as_stolen`, which failed without the fix, and `a_clearing_by_a_void_relay_that_no_post_has_held_is_undone`, in `crates/sim/tests/cluster/new_relays/voided.rs`.
