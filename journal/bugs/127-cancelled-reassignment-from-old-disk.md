Status: partly fixed

# A radio obeyed a cancelled reassignment from its crew's old disk

## Found by
A model that tested the fixes from outside, on real processes.

## How it showed
A division was off while `ic` cancelled 1,000 notices, and an evacuation and a reassignment for a radio that was off. 31 s after all were switched on,
the radio showed both orders and moved for good. The cancellations came at 63 s.

## Cause
Since the fix of 108, a unit answers comparisons 30 s after its start, caught up or not. It then vouched for whatever stood on its disk.

## Fix
A higher unit's reassignments on a unit's disk are hearsay, until a unit vouches for them or it has no upstream 15 s or more after its start.
A device holds back a reassignment that comes as hearsay before its first comparison ends, and asks towards the issuer.

The cancelled evacuation is still shown until its cancellation comes, and the radio may be `ready` meanwhile. A radio that already holds the reassignment on its own disk
is not covered, as an equal comparison confirms its copy. Nor is one that was running all along. No test shows these.

## What failed
Holding back every reassignment that is hearsay kept one that a mate had carried in from a cut-off radio, which a test caught.
Two ideas were rejected on paper. Undoing the 30 s would again hold up evacuations without limit. Doubting the disk only when the 30 s run out misses a crew
that has compared with a team whose 30 s ran out first.

## Cost
A starting radio that is first sent a reassignment by a unit that has restarted since it got it waits for a question and its answer. One that a mate has carried
to a cut-off crew before that start waits until a unit can vouch for it. Neither was measured. No format changed.

## Test
`held_up_orders::a_radio_does_not_obey_a_cancelled_reassignment_from_its_crew_s_old_disk` failed without the fix. It also checks that a standing one is obeyed.
