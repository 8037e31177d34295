Status: fixed

# 2273: A relay with a new address takes its neighbour's port

## Found by
A model that tested the fix of [2029](2029-relay-listens-at-its-old-address.md) on real processes.

## How it showed
Two relays shared a machine and a port, at two IP addresses. One was given a name. After a restart it took all interfaces first, and the other exited.

## Cause
It only checked that the port was free at that moment.

## Fix
If the roster has another unit at that port on an address of this machine, the relay takes only its own new IP address, or stays where it is.

## Cost
Such a relay needs `--listen` if it is given a name for another address. Devices are not in the list that it looks at, so one that is given the relay's port on the same machine can still lose it.

## Test
The daemon's `a_new_address_does_not_take_the_port_of_another_unit_on_this_machine`, written with the fix. The tester's case failed before it, and passes now.
