Status: fixed

# 718: `init` takes an address at which no node can start, and refuses one that works

## Found by
A model testing from outside.

## How it showed
A roster with `fe80::1` made a folder whose node could not start. `fe80::1%2` was refused.

## Cause
A link-local address needs its interface. The parser of an address with no port knows of no interfaces, and nothing checked for one.

## Fix
An address with no port is read by giving it the default port, so one parser reads all. `init` and `enrol` refuse a link-local address with no interface, and a multicast or broadcast one. The error says how to find the interface's number.

Under the same number, the console's map of a fire across longitude 180 spanned the world, as its box ran from the least longitude to the greatest. The box now grows the short way round,
and each mark is placed by its wrapped distance from the middle.

## What failed
Nothing. An interface's name, as in `%eth0`, is refused with that advice, since `init` runs on another machine than the node and can't look it up.

## Cost
Nothing.

## Test
`an_address_is_taken_if_a_node_can_listen_at_it`, in `crates/incident/tests/roster.rs`, and "a fire across longitude 180…", in the console's `places.test.js`.
