Status: fixed

# 238: A salvage at the first start after an upgrade skipped the upgrade's steps

## Found by
A model testing from outside, on real processes.

## How it showed
Under 0.2.0, `ic` reassigned a crew while an enrolled radio of it was off. One byte of the header of `ic`'s store was spoilt, and every node was upgraded. The radio never got the order, and left the roll call.

## Cause
The salvage wrote the present format into the store. The listing of an old reassignment's targets, and the recording of old verdicts, run only on a disk of an older format.

## Fix
A salvage leaves the format as it found it, and the node's first batch raises it, as on a sound disk (`disk/salvage.rs`).

## What failed
Nothing.

## Cost
None.

## Test
`a_salvage_keeps_the_format_of_an_earlier_release`, in `crates/sim/tests/salvage/`.

## A second reading
We took this rest for a limit, and a second reader, a model, did not accept that. If an older store loses the row with its format before its first start on this version, a reassignment that stood under release 0.2 can miss a radio that was off.
The salvage guessed the newest format. It now takes a unit's disk to be of format 1 if no table of a later format has a row. Every later release writes one in its first batch, so a disk of 0.2 is always known.
A later disk that has lost all of those too has the step run again, which may list a radio too many and drops none. `a_salvage_knows_a_disk_of_release_0_2_by_its_tables_if_its_format_is_lost` covers it.
