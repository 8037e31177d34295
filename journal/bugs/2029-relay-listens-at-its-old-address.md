Status: fixed

# 2029: A relay goes on listening at the roster's address alone

## Found by
A model that tested real processes from outside: the outside cases `backhaul/moved_post_listens_at_its_old_address` and `backhaul/second_address_is_not_listened_at`.

## How it showed
After the documented steps, a moved post said `ready` and could send to no one. A division with a second address was cut off when the first failed.

## Cause
`init` writes a founder's one IP address as its `listen`, and nothing changed that.

## Fix
A relay whose `listen` is just what the roster gave follows `unit address`. Within 5 s it listens as an added relay at that address would, which is on all interfaces, and keeps its port. `--listen` and an edited `node.toml` are left alone. If the port is taken there, it stays where it was and logs that.

## What failed
We weighed having `init` write `0.0.0.0`. That mends no folder that exists, and breaks two relays that share a machine and a port.

## Cost
Such a relay is open on more interfaces than before. Its socket is closed for a moment.

## Test
`season::new_addresses::a_relay_listens_at_the_address_that_it_has_been_given`, which failed without the fix.
