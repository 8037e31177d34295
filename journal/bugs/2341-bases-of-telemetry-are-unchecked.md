Status: open

# 2341: The ends of a stream of telemetry can't tell if their bases stray

## Found by
A model that read the journal. It is the rest of [110](110-late-frame-garbles-readings.md).

## How it showed
It has not been reproduced. No cause of straying is known, and a new one would show as invented readings.

## Cause
No item says anything of the bases that it is coded against.

## Fix
None yet.

## What failed
One design was weighed, and not built. Each item would end with one byte over all its bases. A receiver would not acknowledge an item that fails it, and a sender would start a track from nothing after many losses in a row. The bases of summaries would need the same.

## Cost
None.

## Test
`open_a_summary_that_is_coded_against_another_base_is_refused`, in `telemetry/tests.rs`, is expected to fail. It makes the bases differ by hand, so it shows no way in which nodes could come to that.
