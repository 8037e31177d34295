Status: partly fixed

# An earlier move or set of capabilities from another disk won

## Found by
The journal's own K5 and K7, then shown on real processes.

## How it showed
A radio moved before catching up on each of two disks, and restarted: the earlier move won. A backup that held capabilities set before catching up undid later ones.

## Cause
The higher version won, or for capabilities whatever a flag on the disk called unsettled. A copy of the disk has that flag too.

## Fix
Each register of a card names the last four starts that wrote it. The device takes a card that followed its disk's last write, and writes again above any other. Where that is a guess it asks its holder.

## What failed
[unordered-moves.md](../unordered-moves.md) has the options, and the two histories that no node can tell apart.

## Cost
4 B on a card for each start that it names. Not measured on the air.

## Test
`two_disks`, and the model's `a_device_moves_on_several_disks`.

Two tests in `two_disks` show what is left. In `open_a_copy_with_an_unheard_move_undoes_none_of_five_later_starts` an earlier move wins, and in
`open_an_unanswered_question_about_two_disks_outlives_a_restart` the question is lost.
