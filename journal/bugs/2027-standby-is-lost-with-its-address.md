Status: fixed

# 2027: A standby is not reached after its address, or its NAT's, has changed

## Found by
A model that tested real processes from outside: the outside cases `backhaul/standbys_new_address_is_never_asked_for` and `backhaul/standby_behind_nat_does_not_knock`.

## How it showed
A team whose division died never found its standby's new address. And a mayday took up to 101 s by a standby whose NAT had a new one.

## Cause
A lost node asked only after its parent. And a unit knocked only once `status` would show the link as down, which for a spare link takes 100 s.

## Fix
The first is [2026](2026-lost-child-hears-of-no-other-way.md)'s, and now takes 16 s. For the second, a unit knocks once it has heard nothing for 35 s, as even a spare link is probed every 25 s. That mayday took 45 s.

## Cost
A spare link that loses four probes in a row draws a needless knock.

## Test
`spare_paths::addresses::a_unit_knocks_once_a_spare_link_has_missed_its_probe`, which failed without the fix, and those of 2026.
