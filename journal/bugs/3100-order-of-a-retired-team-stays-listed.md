Status: open

# 3100: A division lists the order of a team that was moved to it and retired

## Found by
The swarm with `--departures`, with [seed 310000077](3100-310000077.toml). The release before departures fails it in the same way.

## How it showed
A cut-off team evacuated a radio whose crew had just been moved out. The team was moved to `d1` on paper, and retired as gone. At the check `d1` listed the order, and the checker says that it binds nothing there. No radio missed an order.

## Cause
This is from reading alone. A unit lists an order to a radio that has left the issuer's unit, if the issuer is below it (`commands_listed` in `views/picture.rs`). The checker allows that (`Truth::binds`), but seems not to count a retired team as under the division that it was moved to.
So the checker is the likelier fault.

## Fix
None was tried.

## Test
`open_3100_a_division_lists_no_order_of_a_team_that_was_moved_to_it_and_retired` is expected to fail.
