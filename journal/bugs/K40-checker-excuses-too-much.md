Status: fixed

# K40: The checker and the audit excuse too much

## Found by
A model that read the checker and the audit against the promises.

## How it showed
The checker passed a product with many bugs. We wrote two wrong histories that it still excuses:

- An order stands for three minutes with a path, never arrives, and expires. That is only late, and so no fault in a run with a bad link.
- A radio joins a team that it can't hear, and gets an order 100 s late, though no link to its old crew is down. No deadline is counted as missed.

## Cause
A missed deadline is wrong only if the order still stands at the check. A device's links are taken to be those of its present strike team, as
scenarios move its range with its move. So no run can show [bug 101](101-reassigned-out-of-range.md).

## Fix
An order that has ended, had a steady path for 120 s while it stood, and never came, is now wrong. One older test had such an order as late, and now requires it to be wrong.

A scenario's `stay` step keeps a radio's range where it is through any move, and the history records that. The checker counts those links as a path, so a guest is owed all that a member is.
A quarter of the swarm's seeds draw a guest, from numbers of their own, so the others and the family of bad links are unchanged.
Of seeds 900,001 to 901,500 we ran the 338 that have a guest. One was late on a bad link, and one showed [bug 140](140-lost-entry-gets-no-cancellation.md), which needs no guest.

Three more excuses were reported: a radio's code for a target or an origin, `unheard` after a move, and repeats on a resumed stream. A
[review](../test-review.md#the-reviewers-own-changes) has narrowed them, and we did not test what is left. A code could stand for a name until the
check. It is now late if the node still shows it after 60 s with a path to `ic`, unless either has lost its disk.

The fix of [225](225-stalled-radio-hides-evacuation.md) added an excuse: an inbox entry that was first read on a full disk may vanish at a restart. Two second readers found it too wide. It also covers an entry
that was saved just before the disk filled, and one that a roll call has confirmed, so the checker would pass a receipt for an unsaved entry.

A history does not say when an entry was saved, but a receipt does. So a name in a roll call is now false if the device's disk was full from before the entry can have come until that read.
It is also false if a restart lost the entry, however late the disk filled. An entry that came as the disk filled, and that no roll call named, may still vanish.

## What failed
Two earlier rules for a full disk were too wide, as above.

## Cost
None in the node.

## Test
In the checker's `verdicts`, `an_order_that_never_arrives_is_wrong_though_it_has_expired` was an expected failure before.
So was `a_mover_is_owed_an_order_through_the_crew_that_it_still_hears`, whose history now has the record of the stay.
The swarm catches the planted bugs `dial-no-host` and `confirm-an-unsaved-entry`.
In `roll_calls`, `a_receipt_from_a_disk_that_had_no_room_for_the_entry_is_false` and `an_entry_that_was_confirmed_may_not_be_lost_although_the_disk_filled_as_it_came` cover the full disk.
`a_disk_that_is_lost_after_an_unsaved_entry_excuses_no_name_from_before_that_entry` failed on the first version of that rule, which a later lost disk could switch off.
`maydays::a_name_is_due_a_minute_after_its_code_was_shown` failed while the rule for codes did not see that history's.

## A false alarm
Swarm seeds 1101657 and 1102107 were called wrong for a radio that had obeyed a reassignment on a full disk, restarted, and named its disk's crew while it caught up. That is a start on an old disk, which promise 13 allows.
The checker had taken the radio's earlier status as settled for good. It now holds only until a start that comes before the disk has had room. After that start the lost move's crew stays possible, as a neighbour may bring it back, which seed 1103727 showed. No made-up history tests that this excuse goes no further. The three seeds are in `scenarios/once-failed/`.
