Status: fixed

## Found by

A model testing from outside.

## How it showed

A device's stream gave no cue for a team-mate's mayday. A held read of maydays slept while the caller moved or was revoked. A move changed a
unit's orders and no counter.

## Cause

A list's `next` covered only its ids. No revision stood for the maydays. A move, or the end of catching up, raised too few revisions.

## Fix

`next` covers all that a list of maydays shows but its ages, and a roll call's covers `stale`. `views/revisions.rs` has a revision for
maydays, which the stream names. What no change announces, the units in reach and the callers' positions, is compared twice a second and
before each read of the revisions.

## What failed

Waking on every change of readings was rejected, as at `ic` that would rebuild the list for each packet. `roll_calls` still does not rise
when only a missing device's last position changes.

## Cost

A held read of maydays now also returns when a device becomes present or absent, and up to a second after a caller's move. Time was not
measured.

## Test

`whatever_changes_a_reply_wakes_those_who_wait_for_it`, a property over random histories with moves, a ridge and a revocation. It covers
maydays, commands, the roster and positions.
