Status: fixed

# 1835: A crew with a sound link is called out of reach

## Found by
The [field check](../outside-check-field.md), once, on `9f440dfe`: the plan `links-tree`, with seed 2.

## How it shows
After two quiet minutes, a division and both posts gave `out_of_reach` with one crew, in roll calls that had been whole. Its team's status had the link as up in every read of the 20 s before,
and silent for 2.3 s at most. The run ended then, so how long it would have lasted is not known. The error is on the safe side.

## Cause
A compaction dialled a new session, to shed the bases of the readings of devices that had left. That is proved for the test below, and likely for the first sighting.

Seed 2382 of the same plan, on `10142a9f`, showed the like three times in its last 80 quiet seconds. Each time, a crew's sound uplink got a new session, as the counts of bytes at both ends began afresh.
Lists above that crew then had it as `behind` for about 3 s. No key had worn out on the one link whose counters we read. Compactions are ten minutes apart, and the swarm's scenarios are shorter.

## Fix
A sender may drop a base whenever no entry is on its way, as the next then goes from nothing. So it drops the leavers' and keeps the session. `BasesForgotten` tells the receiver which, and from what frame on, since a device may come back before that message arrives.
This also bounds the bases of a link that the other end dials, which were never shed.

## Cost
One short message at a compaction, in place of a handshake and a comparison.

## Test
`readings::bases::a_crew_that_many_radios_have_passed_through_keeps_lists_whole` was an expected failure. It now also brings the radios back.
