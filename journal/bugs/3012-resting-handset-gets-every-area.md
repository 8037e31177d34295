Status: fixed

# 3012: An ATAK holder at rest got the evacuation of every area

## Found by
A model that read ATAK's reporting rates, and played them with a mock handset on real processes.

## How it showed
A handset with a good fix, 100 km from an area, was told to evacuate.

## Cause
By default ATAK reports a holder at rest to a server every 180 s. A fix counts for 60 s, so the radio had none for two minutes in three.

## Fix
The data package sets `dynamicReportingRateStationaryReliable` to 20 s, which is also ATAK's slowest rate for a holder who moves. One report can then be lost. It has not been tried on a handset.

## What failed
Letting a fix count until its `stale`, 375 s later, was weighed. A handset that has died looks the same as one at rest, and its holder can walk 500 m in that time.

## Cost
A handset that connects without a new package must be set by hand. Until then it takes too many evacuations, each with the doubt `maybe_outside`.

## Test
`test_a_package_has_a_holder_at_rest_report_well_within_the_minute_that_a_fix_lasts` in `interop/test_tak_revocations.py`.
