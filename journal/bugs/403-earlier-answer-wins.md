Status: partly fixed

# An earlier answer beat a later one, and the 32nd was refused

## Found by
A model testing from outside, on real processes.

## How it showed
A radio was restored from a backup, answered out of range, and restarted. `ic` showed the lost disk's answer for good, be it `accepted` or `unable`. And after 31 changes an answer got 409.

## Cause
Answers were rungs on a ladder of 32, and the highest won. A restored disk climbed again from below, and only memory knew that its answer was the later.

## Fix
A first answer is still a place in a set. Any later one is a register with a version and a lineage, ordered by the rule for a card's: a write that knew of another beats it, and otherwise the one on the surviving disk does.
The device keeps on disk which start gave its first answer.

A lineage used to forget all but its last four starts, so a backup's `unable` beat five later starts' `accepted`. It now keeps the name of every start that has said `unable`, as bug 406 tells.

**What can't be known.** Disk A answers unheard and is set aside, disk B answers, and A is put back. Every node is in the state that it would be in had B come first and been lost. Only in that second history does a promise hold, so A's answer stands.
Where a lineage has forgotten the starts that would tell, or two versions tie, `unable` stands.

A first answer names its start only on the device's disk. Once that disk was lost, a later answer took the last three starts for it, and a backup from before those looked like one on which someone had said `unable` since.
An answer that follows such an `unable` now names every earlier start that the device knows of, up to 255. If more come back from its neighbours, it is given again with those.

A start that answers, and stops before the lost disk's starts have come back, can't name them. No later start can do so for it, as its disk may be the older. That is a case where it can't be told, so a backup's `unable` stands.

## What failed
| option | why not |
| --- | --- |
| a wider rung, and a flag on disk | a backup that is put back has the flag too, and would undo every later answer |
| the start's name inside the rung | 32 bits hold one name, or a filter that is sometimes wrong |
| name every first answer | 40,000 answers would no longer be a few runs of ids |
| `unable` wins every fork | the restored radio's `accepted` is the only answer that a surviving disk has confirmed |

## Cost
First answers cost what they did on the air. A later one is an item of its own, with 4 B for each of the last four starts that have answered, and each that has said `unable`. A row of receipts with any is padded to 40 sets.
One that follows a lost disk's first `unable` has 4 B for each earlier start, by count. Released ladders are read as before.

## Test
`last_word_answers`, and the model's `a_person_changes_their_answer`. That used to excuse any start before catching up, and any lost disk. It now excuses an answer that is lost with its disk,
and an earlier start's that loses to an `unable` whose lineage has forgotten a start. That second excuse is read from the lineage, and does not check that a disk was lost.
The model checks that each recorded answer is the person's word, and finds two more planted bugs. The law on stored receipts now goes through the list of sets, as the serde form is no longer that list.

`last_word_answers::a_backup_s_unable_undoes_no_answer_of_five_later_starts` was an expected failure until lineages kept names.
So was `a_backup_s_first_unable_undoes_no_answer_given_many_starts_after_a_lost_disk`, until answers named the lost starts.

`open_a_backup_s_first_unable_undoes_no_answer_of_a_start_that_stopped_before_it_had_caught_up` shows what is left. The backup won in 12 of its 20 timings.
