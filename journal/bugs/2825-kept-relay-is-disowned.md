Status: fixed

# 2825: A relay that only one of two revocations keeps is disowned for good

## Found by
A model that tested the fix of [2822](2822-deeds-of-a-thiefs-relay-stand.md) on real processes. That fix caused it.

## How it showed
`ic` honestly replaced a crew's relay, and was then stolen. The two posts were apart, and each ran `post revoke --stale`. Only one kept that replacement. After they met, the relay served with no doubt in its status.
But its new evacuations got `stolen_order` and reached no radio, and a mayday that it had cleared opened again. That happened in 3 of 3 runs, and in none of 2 before the fix.

## Cause
The post that voids the replacement signs a lasting `Distrust` of its key (`sync/thefts/posts/made.rs`). The kept lists are united, so the replacement comes back, but nothing takes that word back.

## Fix
[Void records stay](../void-records.md). No post signs a `Distrust` by itself any more, and the key holds again once a revocation keeps its change.

A `Distrust` that an earlier release has signed stays valid, as it can't be told from one that a person asked for. `unit replace` gives such a unit a relay that works.

## Test
`a_relay_that_either_of_two_revocations_keeps_works_on`, in `crates/suites/tests/trust/new_relays/voided.rs`, failed without the fix.
