Status: fixed

# 2253: A division listed the events of a radio that works for `ic`

## Found by
A model testing from outside, on real processes: the outside case `division_lists_events_of_ics_own_radio`.

## How it showed
Each division's events and record had the critical events of the single resources of `ic`.

## Cause
The fix of [2050](2050-one-disk-holds-a-dozers-mayday.md). We had seen this, and taken it for a cost. But a client takes a division's events for those of its own people.

## Fix
A unit hides the events of a radio that has been a ward and has never been under that unit, and leaves them out of its record.

## What failed
It goes by the radio's card. So a division does show the later events of a former member, and those of a ward that has gone back to another division once that card is dropped.

## Test
`units::hosted::a_witness_does_not_give_a_wards_events_as_its_own` failed without the fix. The case is right.
