Status: fixed, as a doubt

# An earlier move or set of capabilities from another disk won

## Found by
The journal's own K5 and K7, then shown on real processes.

## How it showed
A radio moved before catching up on each of two disks, and restarted: the earlier move won. A backup that held capabilities set before catching up undid later ones.

## Cause
The higher version won, or for capabilities whatever a flag on the disk called unsettled. A copy of the disk has that flag too.

## Fix
Each register of a card names the last four starts that wrote it. The device takes a card that followed its disk's last write, and writes again above any other. Where that is a guess it asks its holder.

Four were too few for a season. A disk that can't tell gives way, unless it made its write before it had met a neighbour. So only the names of such writes matter for longer, and a lineage now keeps those for good.
It has room for 255, which is more than one for each day of a season. Past that the oldest go, and the old rule holds for them.

The question is saved with the card's version, so it outlives a restart, and any write to that register ends it.

**What can't be known.** Setting the same capabilities again names no start, as most programs do that at every one. So two histories leave every node in the same state:

1. A start sets X again, out of range, and its disk is copied. The radio goes on, meets its crew, and later sets Y. The copy is put back.
2. A disk with X is copied. The radio goes on, sets X again at a start, and later sets Y. The copy is put back, sets X again out of range, and restarts.

Y is the last word in the first, and X in the second. Only the second has a promise, as its write is on the disk that survives. So X holds at every node, and the holder is asked about Y.

At first only the holder was told, while command saw X as fact. The open question is now on the card. Every roster shows it as the doubt `maybe_capabilities`, and summaries count only what both sets have, so no one plans on a medic
who may not be there. It needs no new version: at one version a card with a question beats one without, and any write ends it. A replacement's question about its last radio's capabilities goes the same way.

## What failed
[unordered-moves.md](../unordered-moves.md) has the first options, and the two histories that no node can tell apart. These were rejected on paper:

| option | why not |
| --- | --- |
| keep every start's name | every card would grow with each day's moves, throughout its division |
| a hash of the history, or a filter | no few bytes can say of any one of many random names whether it is among them |
| count such writes | both disks of the second history have made as many |
| name them only once the capabilities do change | that one card would still get 4 B for each start so far, for good |
| name the same capabilities again | a copy could be from any start, so each start of each device would add 4 B for good |

## Cost
By count, 4 B on a card for each start that it names, and 1 B for each lineage. A lineage that keeps no name has its old bytes on disk. A card with a question also has the other set, and any other card no more bytes than before. Not measured on the air.

## Test
`two_disks`, the law `a_lineage_names_its_last_four_starts_and_all_that_it_keeps`, and the model's `a_device_moves_on_several_disks`, whose moves keep no names.

`two_disks::a_copy_that_had_set_the_same_capabilities_again_unheard_puts_later_ones_in_doubt_for_everyone` replaces an expected failure that wanted Y to hold.
