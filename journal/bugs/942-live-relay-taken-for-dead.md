Status: fixed

# 942: A restarted `ic` was not stale, though it lacked a live division's orders

## Found by
Swarm seed 6003164, at `c4b22577`.

## How it showed
Neither team of `d2` could hear it. It gave two orders while `ic` kept restarting, and its own uplink then failed for 20 s, though its ring link was sound.
17 s after its start, `ic` listed its commands without those two. The list was not `stale`. It was `partial`, with `d2` as `behind`, so it gave no all-clear.

## Cause
A relay counted as dead, and so as heard, as soon as it was out of reach and all its children had been heard. That assumed that children take as long to go round a relay as it takes to find a detour itself.
Children that are going round it already answer a restarted parent at once. The relay needs 10 s to give its uplink up, and 4 s more to turn away, which raced with the 15 s after which the parent is ready.
In a test of just that, the parent's first current list lacked the relay's order in 23 of 120 draws. The order came 15 to 19 s after the start.

A relay also waits up to five times as long for an uplink that has just faded. That probably explains the seed's 20 s, but its packets were not traced.

## Fix
1. A unit counts as dead only after 22 s of a start, and 12 s after it was last in reach (`recovery/silence.rs`).
2. A unit that carries no one looks for a detour after 10 s of silence, however lossy its uplink has been (`is_losing` in `router/route.rs`). That bounds what the first must wait for.

With 8 s of 85% loss before the cut, the first alone left 2 of 30 draws wrong, and the order took up to 27 s. With both, none was wrong, and it took up to 21 s.

No node can tell a relay that is cut off for longer from a dead one. Lists then name it under `partial`, as before.

## What failed
These were weighed, and not built.
- Counting a relay as dead only once the node is ready was the first guess. It leaves the same race at 15 s.
- Waiting for the most patient relay takes 55 s, which leaves nothing of the deadline.
- The standby could say that it still hears the relay. That needs probes and a field in adverts, and misses a relay whose only path is by its other neighbour.

## Cost
A node that starts beside a dead relay, or an empty unit that is switched off, is stale for 22 s, where it could be current after 15 s. Orders do not wait for that.

## Test
In `stale`, `a_relay_whose_children_go_round_it_is_not_taken_for_dead_while_it_finds_its_own_detour`. It fails without either half of the fix.
[The seed](942-6003164.toml) has no wrong result now. It is not in `scenarios/once-failed/`, as it is late, with or without this fix: it has two [needless repeats](K32-needless-repeats.md).
