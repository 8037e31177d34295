Status: fixed

# After a lost disk, an old position beat the newest

## Found by
A model testing from outside, on real processes.

## How it showed
A radio started on an empty disk, called mayday from a new place, and was lost as soon as its crew had that. `ic` drew it 40 km off. And a radio with 100 earlier starts that restarted once more out of range
kept the old place on every node.

## Cause
Starts were ordered by a rank from the disk, which only the device could raise. It did so on finding two starts of one rank, but looked only in memory, from which most had been paged out.

## Fix
One start ends before the next begins. So a start that reports after a unit has heard of another is the later, and that unit raises its rank. A caller's position that was taken after all that the tracks have brought outranks them likewise.

The device looks for ties among all its starts on disk. It puts its own in the order of what each left there, as a unit may have raised one of them alone.

**What can't be known.** A start that has ended unheard has no times left. Until the device has met its lost starts, a unit can't tell it from the first start of the lost disk.

## What failed
Comparing the two starts' own times. Each is only a bound from below, and a pause can make one far too early.

## Cost
A unit keeps 44 B, and a map's share, for each device below it. A device reads its starts from disk once it is ready, and again when a neighbour brings news of one. No format changed.

## Test
`last_word_positions`.
