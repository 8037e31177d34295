Status: fixed

# 3247: After a burst of fixes, a radio takes the order of an area that it is far from

## Found by
Swarm seed 240000091, with `--audiences --extras`, at `d735505a`. That scenario passes at `431e3c65`.

## How it showed
A radio saved a flood of critical events at one moment, each with a position. It went on giving fixes, and 26 s later applied the evacuation of an area about 650 m away, with no doubt.

## Cause
`Course` keeps 128 fixes, and a fix replaces only those that are surely half a second older. When it has to drop one, it notes only the time, and no fix can spare the radio until that is 60 s old. It does not note the source, so a later fix can't replace the dropped one. This errs on the safe side.

## Fix
`Course` notes the latest time that it has dropped for each source. A measured fix of that source which is surely later clears it, as it would have replaced those fixes.

## Test
`a_later_fix_replaces_those_of_its_source_that_there_was_no_room_for` in `crates/crdt/tests/bursts_of_fixes.rs`, which failed before the fix.
