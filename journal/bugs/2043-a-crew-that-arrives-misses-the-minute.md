Status: fixed

# 2043: Adding or reassigning one crew misses the 60 s on nets

## Found by
A model that tested from outside, with the scenarios `net-crew-added` and `net-crews-merge`. Each failed four seeds of four.

## How it showed
With no fault, the crew's radios were still catching up, or stale, after 60 quiet seconds.

## Cause
The newcomers came in one by one, and each was sent the same backlog. [The journal](../net-joins.md) has the log's account.

## Fix
Those who are in wait for the others, and one broadcast serves them all. The standby is dialled afterwards, and three round trips are gone. `net-crew-added` now keeps every promise on four seeds of four.

`net-crews-merge` still failed all four, as its last radios needed over 40 s to be heard. Newcomers now knock less eagerly, their crew-mates are offered turns,
and their first turns have [short rounds of their own](../net-openings.md).

## Cost
The first of a group can wait up to 15 s for all but a fresh order. A head that dies in a newcomer's first minute costs it a handshake with the standby.

## Test
`net_starts::an_added_crew_is_current_in_a_minute` and `a_crew_that_joins_one_in_another_division_is_current_in_a_minute`. The old code failed one and three of their four seeds.
`a_crew_that_joins_one_in_a_larger_division_during_a_roll_call_is_current_in_a_minute` plays `net-crews-merge` on eight seeds, and was expected to fail until the second mend.
