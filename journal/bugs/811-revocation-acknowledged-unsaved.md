Status: fixed

# 811: A revocation passed for safe when the division could not save it

## Found by
A model testing from outside, on real processes.

## How it showed
The division's disk took no write, and its team was cut off. `POST /v1/revocations` replied without `only_here`. Then the division restarted and `ic` lost its disk,
and the stolen radio was back on the roster.

## Cause
The fix of [205](205-revocation-misses.md) took the link's acknowledgment as proof that another node had the revocation. A link acknowledges a frame when it comes,
which is before any disk has been asked.

## Fix
Once a neighbour has acknowledged the revocation, `ic` asks it whether it has saved that, and asks again until the wait of 5 s is over. Only a yes ends the wait early.
It is in `sync/handover.rs`.

## What failed
These were ruled out on paper.

- **The division says when its disk refuses.** That sends nothing on a sound disk, but silence is no proof on a link that loses frames, nor from a disk that has stalled.
- **Acknowledge the frame only after the fsync.** That would hold up every order that shares the link.

## Cost
By count, a question and an answer of about 10 bytes each on each of `ic`'s links, for each revocation. The reply takes one more round trip, or up to a second more
if the first question comes before the fsync has ended. So on a bad link it says `only_here` needlessly a little more often, which was not measured.

## Test
`crates/sim/tests/cluster/slow_disks/revocations.rs`, with a full disk and with a stalled one.
