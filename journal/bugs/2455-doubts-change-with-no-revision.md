Status: fixed

# 2455: Doubts change with no new revision

## Found by
A model that tested real processes at `10142a9f`.

## How it showed
In 19 storms, each of these was seen once: a roll call gained `maybe_moved`, the list of units lost `may_not_know_retired`, and a status lost `relay_may_not_know_retired`, each while its revision stood still.

## Cause
A change of presence did not raise `roll_calls`, and a saved retirement did not raise `roster`.

The third we have only from reading. The units in reach were compared twice a second. A reply could show a state that had come and gone between two comparisons, and neither then found a change.

## Fix
Those two changes raise those revisions. Every read makes the comparison first, as only a read of the revisions did before.

## What failed
We did not reproduce the third.

## Cost
Clients read roll calls again when presence changes. Each read makes one comparison, which we have not timed.

## Test
In `api_waking`, `a_pending_radio_that_falls_silent_raises_the_revision_of_roll_calls` and `a_saved_retirement_raises_the_revision_of_the_roster` fail without the fix. The third has no test.
