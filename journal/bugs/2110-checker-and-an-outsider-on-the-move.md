Status: fixed

# 2110: The checker forgets that a moving unit's radio may be outside an area

## Found by
Swarm seeds 93000660, 93001134 and 93001284, with `--audiences`, at `a63f5bab`.

## How it showed
"did not await d2-s2-c1-u2, whose unit had yet to save its move", for an evacuation of an area.

## Cause
The checker. `judge_on_paper` asked for pending or applied, and the roll call had the radio under `outside`.

## Fix
`outside` counts. The other rules still ask whether that word is true and recent. All three seeds pass.

## Test
The checker's `a_radio_of_a_unit_that_is_being_moved_may_be_outside_but_not_missing`. A radio in no list is still wrong, and so is one that is called outside after a minute of silence.
