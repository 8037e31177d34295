Status: fixed

# 101: A reassigned radio dropped the crew that it could hear

## Found by

A model testing from outside.

## How it showed

`ic` reassigned a radio to a team that it could not hear yet. It stood beside its old relay for 120 s, and its mayday reached no one,
it got no evacuation, and `ic` showed it as absent in its old crew. No fault was needed.

## Cause

A move forgot every session of the old team. The old crew beckoned, but a beckon counted only before a start's first comparison.
The simulator moves a radio's range at the instant of its move, so it never met this.

## Fix

A device keeps a set of *hosts* (`router/hosts.rs`). At a move it keeps the crews of the team that it has left. Each must answer again, so a
radio that has walked over goes to its new crew as before. It lets the hosts go once a crew of its own team leads as high as they do.
After 10 s without its own team it also dials its home crew and those that its card says it has left, so a restart of both ends heals too.
`status` names a `stranger` only once that crew has answered 10 s after the move, as the holder is then asked whether to move.

## What failed

- Following beckons at any time would have been enough for the first case. But a crew forgets a leaver after 20 s of silence, or at a restart, and then beckons no more.
- With 300 radios reassigned at once, all took the old team's lowest crew. A device now prefers the crew that served it.
- That run then hung: the crew's advert named 256 guests, and waited behind its own pieces. See [111](111-stale-for-good.md).
- Keeping the old crew as the upstream through the move was not built. Every ordinary move would have made a guest, and a comparison on each link above it.

## Cost

On real processes the mayday reached `ic` within 1 s, and the stranger was named 14 s after the move. A guest goes on probing its old team's crews
and dialling its new team's. That air time was not measured.

## Test

`guests::a_reassigned_radio_is_served_by_its_old_crew_until_it_hears_the_new`, and the two after it. They fail without the fix.
With the planted bug `dial-no-host`, which undoes the fix, three of the swarm's first 20 seeds fail, and so does a drill with a `stay` step.
