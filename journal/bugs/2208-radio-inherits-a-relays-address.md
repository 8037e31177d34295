Status: fixed

# 2208: A radio listened at the address of a retired relay of its name

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
It never linked, so it had no evacuation and no mayday.

## Cause
A new folder kept the whole `node.toml` of any folder of its name.

## Fix
It does so only if both are radios, or both relays.

## Cost
None.

## Test
`a_radio_does_not_listen_where_a_relay_of_its_name_did` failed without the fix.
