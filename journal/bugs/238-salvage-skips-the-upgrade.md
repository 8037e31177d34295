Status: partly fixed

# 238: A salvage at the first start after an upgrade skipped the upgrade's steps

## Found by
A model testing from outside, on real processes.

## How it showed
Under 0.2.0, `ic` reassigned a crew while an enrolled radio of it was off. One byte of the header of `ic`'s store was spoilt, and every node was upgraded. The radio never got the order, and left the roll call.

## Cause
The salvage wrote the present format into the store. The listing of an old reassignment's targets, and the recording of old verdicts, run only on a disk of an older format.

## Fix
A salvage leaves the format as it found it, and the node's first batch raises it, as on a sound disk (`disk/salvage.rs`). If that very row is lost, nothing says which release wrote the disk, and it counts as the present one's.

## What failed
Nothing.

## Cost
None.

## Test
`a_salvage_keeps_the_format_of_an_earlier_release`, in `crates/sim/tests/salvage.rs`.

## A second reading
We took this rest for a limit, and a second reader, a model, did not accept that. If an older store loses the row with its format before its first start on this version, a reassignment that stood under release 0.2 can miss a radio that was off.
The salvage guesses the newest format. It could infer it from the rows that survive, and else name the radio under `maybe_targets`. That is not built.
