Status: fixed

# 2346: A restarted radio has no address for a crew whose name it never looked up

## Found by
A model that tested the fix of [2028](2028-restart-forgets-names.md) on real processes.

## How it showed
A crew was given a DNS name, or its name a new address, while its links were up. Then the name server went out of reach, and a radio restarted. No evacuation or mayday crossed between them in 120 s.

## Cause
A name is looked up only while its unit is silent, so the disk had no answer, or an old one.

## Fix
For each unit with a name, a node also saves the address at which it last heard that unit, and dials it beside the name's.

## What failed
Looking names up all the time was weighed. It would spend air on a working link, and would still be wrong if the server fails just before the address changes.

## Cost
One small file for each such neighbour, which is written at most every 5 s, and only if the address has changed.

## Test
`a_start_knows_where_the_last_heard_a_unit_whose_name_it_never_looked_up`, in `driver/switch/names.rs`. It was written with the fix.
