Status: fixed

# A radio that had gone home before an evacuation was listed as having left it

## Found by
A model testing from outside, on real processes.

## How it showed
A radio of another division visited a crew, went home, and rebooted. After the crew's next compaction it joined the crew next door, and an evacuation from after its visit named it under `left`.

## Cause
An issuer takes a stay that is new to it for one that its list has missed. Compaction had dropped the visitor's card, so the old stay seemed new, and the reboot had lost its age.

## Fix
For a visitor that it has compacted away, an issuer lists a stay only if the times prove it. Otherwise the name is under `maybe_left`.

Which visitors those are was in memory alone. A start now finds them on its disk, which has their tracks and no card.

## What failed
Doubting every visitor's stay. A test in `roll_calls` rightly failed, as a stay that was truly new then went unlisted. Keeping visitors' cards would let memory grow with the season.

## Cost
None.

## Test
`last_word_roll_calls::a_visit_that_the_issuer_has_forgotten_does_not_make_a_leaver` and `a_forgotten_visit_makes_no_leaver_just_after_the_issuer_has_restarted`.
