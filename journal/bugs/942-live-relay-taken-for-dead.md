Status: open

# 942: A restarted `ic` is not stale, though it lacks a live division's orders

## Found by
Swarm seed [6003164](942-6003164.toml), at `c4b22577`.

## How it showed
Both teams of `d2` could not hear it. It gave two orders while `ic` kept restarting, and its own uplink then failed for 20 s, though its ring link was sound.
A second after the uplink's return, and 17 s after its start, `ic` listed its commands without those two. The list was not `stale`. It was `partial`, with `d2` as `behind`, so it gave no all-clear.

## Cause
This is from the history, and the packets were not traced. The teams had gone round `d2`, and `d2` seems to have taken no detour in those 20 s: its devices too got the orders only after the return.
So `ic` most likely counted it as a dead relay whose children had all been heard (`bypassed` in `recovery/heard.rs`), before it was itself ready.

## Fix
None is built. First find why `d2` took no detour. A relay could also count as dead only once the node is ready.

## Test
None but the scenario, which depends on its draw.
