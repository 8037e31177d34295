Status: fixed

# 3301: An upgrade in the middle of a salvage may lose lines of the inbox

## Found by
A model that read its own design for [the salvage](../salvage-in-place.md).

## How it showed
A radio's store is damaged, and the damage takes lines of its inbox. Its disk is so full that the salvage can save only some of its mending. The program or the catalogue is then changed, and the radio starts again. Its inbox may lack one more line for each that the damage had taken.

## Cause
The mending renumbers the inbox, and each start works it out again until all of it is saved. If it comes out differently, the start salvages the old and the new store together. A renumbered line can then hide another line that had that number.

## Fix
The mending moves no line. It fills each gap with a void line, which cursors count and no reader gets. Any part of that can be saved, by any program, and a lost line now costs one small row where it used to rewrite all the later ones.

## Test
`orders::a_mending_that_is_only_partly_saved_hides_no_line_of_the_inbox`, in the `salvage` suite. It saves each first part of one mending, lets the node add a line, and mends again.
