Status: open

# 6514: A dead sensor's last reading passes for fresh

## Found by
A model that tested real processes at `32c7234d`.

## How it showed
A station went on sending its position after its anemometer had failed. 70 s later `positions` gave the old wind with an age of 1.6 s, the summary counted it, and `health` had no fault.

## Cause
`Snapshot::observe` overlays readings, which have no time of their own. The manual says that the last good value stands, but no age or doubt goes with it.

## Fix
None yet.

## Test
`open_bugs::health::open_the_last_reading_of_a_sensor_that_has_stopped_does_not_pass_for_fresh`. A fix that gives each reading an age must have it read that age.
