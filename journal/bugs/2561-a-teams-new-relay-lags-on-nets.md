Status: open

# 2561: In a large division on nets, a team's new relay does not catch up in time

## Found by
`scenarios/together.toml`, at `6c00bc3d`.

## How it shows
One team was still `catching_up` 130 s after the heal, with its summary frozen, and roll calls at `ic` were `partial` for want of it.
[One full division](2561-new-relay.toml) in which a team's relay is replaced, with no other fault, also leaves those roll calls `partial` at the check. With 20 teams in place of 40, seed 2 leaves that team `stale` for over 60 s, and seed 1 keeps every promise.

## Cause
Not traced. We don't know whether it ever ends, nor whether the team in `together.toml` was the one with the new relay.

## Fix
None was tried.

## Test
CI has none. `echelon sim journal/bugs/2561-new-relay.toml` shows it.
