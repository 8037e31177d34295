Status: open

# 6511: A radio that a thief revoked never comes back if its own team's relays are gone

## Found by
A model that tested real processes at `32c7234d`.

## How it showed
A stolen post revokes a radio, and is itself revoked. That radio's own relay is off, or the thief gave it a false address, and its team has no other crew.
After 11 minutes, and after a restart, the radio lacked an evacuation and refused its holder's mayday, though other teams' relays were in range. A radio that was never revoked found one in 18 s.

## Cause
From reading. `is_searching` (`crates/node/src/router/search.rs`) is false for a radio that has been told that it is revoked. So it asks only its own team, for 15 s in each 300.

## Fix
None yet. It could search while it asks.

## Test
`open_bugs::thefts::open_a_radio_that_a_thief_revoked_comes_back_through_another_teams_relay`, which passed without the revocation.
