Status: fixed

# 2403: A killed roster's note blocked every later roster

## Found by
A model testing from outside, on real processes.

## How it showed
A run was killed just after it had made a radio's folder, and that radio was later replaced. Every later `enrol --roster --apply` stopped at that radio, and enrolled no one.

## Cause
The next run repeated the noted step even though its folder had been made. The verb refused that, and only a refusal by the node ended the note.

## Fix
The note has the key that the folder held before the step. Once the folder holds another, the step is done and the note is dropped.

## What failed
Ending the note at every refusal was ruled out by reading: a post that is catching up refuses too, and the key would then be lost.

## Cost
None.

## Test
`the_note_of_a_roster_that_was_killed_after_its_folder_was_made_blocks_no_later_one`, which failed without the fix.
