Status: fixed

# 3100: A division lists the order of a team that was moved to it and retired

## Found by
The swarm with `--departures`, with [seed 310000077](3100-310000077.toml). The release before departures fails it in the same way.

## How it showed
A cut-off team evacuated a radio whose crew had just been moved out. The team was moved to `d1` on paper, and retired as gone. At the check `d1` listed the order, and the checker says that it binds nothing there. No radio missed an order.

## Cause
The checker was at fault. A unit lists an order to a radio that has left the issuer's unit, if the issuer is below it (`commands_listed` in `views/picture.rs`), and the checker allows that (`Truth::binds`).
But it took the issuer's place from the links on the ground, and a team that went home before it was relinked is under its new division only on paper.

## Fix
A unit may list such an order of an issuer that has gone, if that issuer was ever under it.

## Test
`a_division_may_list_the_order_of_a_team_that_was_moved_to_it_and_retired`, which failed before the fix.
