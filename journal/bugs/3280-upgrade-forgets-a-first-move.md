Status: open

# 3280: An upgrade ends the wait for a crew that was moved twice

## Found by
[The outside check of departures](../outside-check-departures.md), on real processes over emulated radios.

## How it showed
On `431e3c65`, `d1` is cut off and evacuates itself. `ic` moves one of its crews to `d2-s1`, and then to `d2-s2`. Every node is upgraded, and `d1` returns.
The roll call is whole, with that crew's radio under `left`, and the radio never gets the order. A team that was moved twice does the same, and so does a message.

It showed in 8 of 8 runs. With a restart on `431e3c65` in place of the upgrade, it showed in none of 5.

A crew that was moved into the target and out again, both unknown to the issuer, misses the order too. It is named under `maybe_left`.

## Cause
An old disk has only a unit's last move. The converted departure leaves that move's old parent, so no departure takes the crew out of `d1`.

## Fix
None has been tried. A converted departure could leave every unit that has ever held its crew and no longer does.

## Test
`topology::tests::open_3280_an_old_disks_last_move_takes_a_crew_out_of_its_first_division` is expected to fail.
