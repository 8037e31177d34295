Status: fixed

# An earlier answer beat a later one, and the 32nd was refused

## Found by
A model testing from outside, on real processes.

## How it showed
A radio was restored from a backup, answered out of range, and restarted. `ic` showed the lost disk's answer for good, be it `accepted` or `unable`. And after 31 changes an answer got 409.

## Cause
Answers were rungs on a ladder of 32, and the highest won. A restored disk climbed again from below, and only memory knew that its answer was the later.

## Fix
A first `accepted` is still a place in a set. Any other answer is a register with a version and a lineage, ordered by the rule for a card's: a write that knew of another beats it, and otherwise the one on the surviving disk does.
The device keeps on disk which start gave its first answer.

A lineage used to forget all but its last four starts, so a backup's `unable` beat five later starts' `accepted`. It now keeps the name of every start that has said `unable`, as bug 406 tells.

**What can't be known.** Disk A answers unheard and is set aside, disk B answers, and A is put back. Every node is in the state that it would be in had B come first and been lost. Only in that second history does a promise hold, so A's answer stands.
Where a lineage has forgotten the starts that would tell, or two versions tie, `unable` stands.

A first `unable` was a place in a set too, and named its start only on the device's disk. Once that disk was lost, no later answer could prove that it had followed, and a backup's `unable` stood.
It is now a register from the first, at version 1. So whatever follows it names its start, and the backup gives way. If a lost disk's `accepted` turns up after it, the device says `unable` again, naming its last starts.

A first `unable` that an earlier release gave stays on its rung. A backup with one can still undo an `accepted` that comes four starts or more after a lost disk, which is the safe side.

## What failed
| option | why not |
| --- | --- |
| a wider rung, and a flag on disk | a backup that is put back has the flag too, and would undo every later answer |
| the start's name inside the rung | 32 bits hold one name, or a filter that is sometimes wrong |
| name every first answer | 40,000 answers would no longer be a few runs of ids |
| an answer names every earlier start that the device knows of | built, and then deleted. A start that stopped before the lost ones had come back could not name them, so the backup won in 12 of 20 timings |
| any device says a first `unable` again above a rival | the model found that an emptied disk then speaks for an answer that it never gave. Only the disk that gave it does |
| `unable` wins every fork | the restored radio's `accepted` is the only answer that a surviving disk has confirmed |

## Cost
A first `accepted` costs what it did on the air. Any other answer is an item of its own, with 4 B for each of the last four starts that have answered, and each that has said `unable`. By count a first `unable` is
about 20 B, where many used to share one set. If all of a division said it, that would be 40 kB, or 23 s of its uplink. A row of receipts with any such answer is padded to 40 sets. Released ladders are read as before.

## Test
`last_word_answers`, and the model's `a_person_changes_their_answer`. That used to excuse any start before catching up, and any lost disk. It now excuses an answer that is lost with its disk,
and an earlier start's that loses to an `unable` whose lineage has forgotten a start. That second excuse is read from the lineage, and does not check that a disk was lost.
The model checks that each recorded answer is the person's word, and finds a planted bug more. The law on stored receipts now goes through the list of sets, as the serde form is no longer that list.

`last_word_answers::a_backup_s_unable_undoes_no_answer_of_five_later_starts` was an expected failure until lineages kept names.
So was `a_backup_s_first_unable_undoes_no_answer_of_a_start_that_stopped_before_it_had_caught_up`, until a first `unable` was a register.
`a_backup_s_first_accepted_undoes_no_unable_that_was_given_before_it_had_come_back` guards the other side. It took over from a planted bug of the model, `KeepsItsAnswerInMemory`, which needed an `unable` on the ladder.
