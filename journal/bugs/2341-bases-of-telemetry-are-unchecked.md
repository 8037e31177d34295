Status: fixed

# 2341: The ends of a stream of telemetry can't tell if their bases stray

## Found by
A model that read the journal. It is the rest of [110](110-late-frame-garbles-readings.md).

## How it showed
It has not been seen since 110. We read every path again, through lost, late and disowned frames, items in pieces and dropped queues, and found no way for the bases to stray.
But an item that could not be read was acknowledged all the same. So one slip would have given invented readings, or none, for the rest of the session.

## Cause
No item said anything of the bases that it was coded against.

## Fix
Each item of readings ends in 8 bits of a hash of the counts, positions, readings and totals that its entries come to. An item that fails is not merged and not acknowledged, and the receiver answers `ForgetBases`.
Every track and summary then goes once from nothing. An item that a later frame has overtaken can't be read as far as its check, so none of it is merged now.

To try it, a throwaway change added 1,000 to a base's count in one frame of 211, in three runs of 40 devices for five minutes. Of 379 such faults, one passed the check and was shown. Two runs kept every promise, and all three had all telemetry whole.

## What failed
These were weighed, and not built.

| option | why not |
| --- | --- |
| A check in each entry | It costs more than a usual entry does |
| 16 bits | A second byte in every report, against a fault that has no known cause |
| A new session after a failed check | It makes lists `partial`, as in [1835](1835-crew-briefly-out-of-reach.md) |

## Cost
One byte for each item of readings. A fault passes once in 256 times.

## Test
`an_item_that_is_coded_against_another_base_is_refused`, in `telemetry/tests.rs`, takes the place of an expected failure. `readings::bases` has the receiver's answer.
