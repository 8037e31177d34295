Status: open

# 801: A radio that never left its crew is named under `maybe_targets`

## Found by
`maybe_targets_have_cause`, in one short run of the audit with seed 1.

## How it showed
At 54 s the holder of `d1-s1-c2-u3` placed it in its home crew, where it had always been. At 70 s `ic` evacuated `d1` for 10 s, and named the radio as pending. It never got the order.
Then `ic` lost its disk, and `d1` went back to an older one. At the end both had the radio under `maybe_targets`, as one that may have joined after the expiry, and left it out of `targets`.
The name is not lost, and the roll call does not pass for complete.

## Cause
By reading, `came_before_expiry` in `sync/listed/latecomers.rs` takes any placement for an arrival, and the restarts had lost its time. `note_late_arrival` beside it tells the two apart by the card's visits.

## Fix
None yet.

## What failed
Nothing was tried.

## Cost
None, as nothing has changed.

## Test
None but that check of the audit, which meets it only by chance.
