Status: fixed

# K14: A device showed as present through a short outage

## Found by
It is the journal's own.

## How it showed
The changelog said that presence can miss a one-way outage of up to 45 s on a lossy link. In seed 93479, a device visited a crew for a second inside a
cut of that crew's uplink, and showed as present above it.

## Cause
Both reports date from when a link guessed from the gaps in its acknowledgments whether it had worked at a given instant.

## Fix
No new one was needed, as [dated proofs](../presence.md#no-whole-path-at-one-instant) replaced that guess before `5f514d1`. Promise 10 changed with
them, and allows a device to show as present for 60 s after its last answer, whatever happens to its link. So a device still shows as present through
an outage of 45 s, but that is within the promise.

We looked for what the promise forbids, and found none of it. After a one-way cut in either direction, on links that lose 60% to 95%, the device is
gone within 60 s. After a visit that ends as soon as the crew has an answer, no unit beyond the cut shows it until the heal, or later than 60 s after
the visit.

## What failed
Nothing else was tried.

## Cost
None, as nothing has changed.

## Test
The two tests of `presence_outages`. They passed when they were written, and with 20 other sets of seeds, so neither has been seen to fail.
