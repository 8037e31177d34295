Status: fixed

# 2025: A link keeps to an address that works only one way

## Found by
A model that tested real processes from outside: the outside cases `backhaul/deaf_address_keeps_the_link` and `backhaul/mute_address_keeps_the_link`.

## How it showed
A division had two addresses, and the one in use failed in one direction. No mayday, or no evacuation, crossed in 150 s.

## Cause
The dialler sought the unit only when it heard nothing, and a deaf address still sends. And when it did seek, every address got the same datagram. The unit takes the first copy and refuses the rest as replays, so it always answered from the mute one.

## Fix
A unit is sought once it has acknowledged nothing for 5 s. One sought datagram in three goes to a single address, drawn at random. In the cases, both the evacuation and the mayday now cross within 4 s.

## What failed
Weighed, and not built. To shuffle the copies does nothing if the mute way is the quicker. To let the unit answer where a replay came from lets anyone who has recorded a packet draw a link away.

## Cost
With two addresses of which one is dead, one sought datagram in six is wasted.

## Test
The daemon's `each_address_of_a_silent_unit_gets_some_datagrams_that_no_other_does`, and the first of `spare_paths::addresses`. Each failed without the fix.
