Status: fixed

# 702: Revoking a missing radio completed a roll call

## Found by
A model testing from outside, on real processes.

## How it showed
Of five targets one was missing and one unable. Both were revoked, the roll call read "3 of 3", and a wait exited 0.

## Cause
Every list of a roll call was cut down to today's roster.

## Fix
A revoked target keeps its place, and is also listed under `released`. One that was pending has `left`.

Nothing in a revocation says whether it came before an order, and `ic` keeps no list of targets for an order to everyone. So `ic` lists the radio on each of its orders that binds it, in the batch that revokes it (`sync/listed/released.rs`).
The radio's own units keep that entry, and give it back if `ic` loses its disk. See [roll calls](../roll-calls.md).

An earlier release recorded no such thing. A radio that it revoked is released only from orders that have a list, or that the radio had confirmed.

## What failed
The first guess was to list at the issue who had been revoked already. That is safe against any loss, but it puts the season's revocations on every order.

## Cost
By count, about 20 B on each link between `ic` and the radio's crew for each order of `ic`'s that binds a revoked radio, and one row rewritten for each. Nothing is added at the issue.

## Test
`roll_calls::released`. With the planted bug `drop-a-revoked-name`, four of its tests fail, and the checker fails 17 of the first 30 swarm seeds from 1000 that revoke a target.
The audit's `revoked_are_released` found 84 dropped names in its own stored record of the old code, which was therefore made afresh.
