Status: open

# 3301: An upgrade in the middle of a salvage may lose lines of the inbox

## Found by
A model that read its own design for [the salvage](../salvage-in-place.md). It has not been reproduced.

## How it would show
A radio's store is damaged, and the damage takes lines of its inbox. Its disk is so full that the salvage can save only some of its mending. The program or the catalogue is then changed, and the radio starts again. Its inbox may lack one more line for each that the damage had taken.

## Cause
The mending renumbers the inbox, and each start works it out again until all of it is saved. If it comes out differently, the start salvages the old and the new store together. A renumbered line can then hide another line that had that number.

## Fix
None has been tried. Make room and restart the node before you upgrade one that has `data/draining`. A standing order whose line is lost comes again as a `repeat`.

## Test
None. It needs two programs whose mendings differ, and a disk that fills in the middle of the mending.
