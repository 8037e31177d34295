Status: fixed

# 127: A radio obeyed a cancelled order from its crew's old disk

## Found by
A model that tested the fixes from outside, on real processes. Another found the fault in the first mend.

## How it showed
A division was off while `ic` cancelled 1,000 notices, and an evacuation and a reassignment for a radio that was off. 31 s after all were switched on,
the radio showed both orders and moved for good. The cancellations came at 63 s.

The first mend covered only reassignments, and only on a starting radio that had no copy. It also kept a standing reassignment out of the inbox for good, when `ic` was away
and a restarted division sent up through another.

## Cause
Since the fix of 108, a unit answers comparisons 30 s after its start, caught up or not. The end of a comparison counted as its word that all it held was standing.
In the first mend, only a body from a unit lifted the doubt, or having no upstream at all. A division on a detour got neither.

## Fix
This is one kind with [116](116-own-copy-vouches-for-itself.md) and [130](130-former-host-serves-what-has-ended.md): a copy that its end may not have reached. `sync/hearsay.rs` now has one rule for them all,
and a comparison vouches for nothing.

- Every standing command on any node's disk starts as hearsay.
- A node asks about its hearsay as soon as it has an upstream, in one message for each stream. A unit answers for what it does not doubt, sends the ends that it has, and passes on the
  question for the rest. It remembers who asked, so the answer comes back without waiting for a timer.
- A device holds hearsay back. It asks again every 2 s about what its inbox waits for, so that cancellation overtakes the backlog.
- The unit with no way to the issuer says so. Each unit then speaks for its own disk, and a device shows what a neighbour has told it.
- After 40 s with no answer, a device shows a neighbour's hearsay as a repeat, unless it is a reassignment. That is a guess, and showing an evacuation is the safe one.

A unit speaks for the commands of its own issuers once it answers comparisons. A cancellation of one of those by a higher unit can still be behind a backlog then, as it can after any outage.

## What failed
Holding back every reassignment that is hearsay kept one that a mate had carried in from a cut-off radio, which a test caught. The answer "no one can say" now frees it.
These were rejected on paper:
- Undoing the 30 s would again hold up evacuations without limit.
- Doubting the disk only when the 30 s run out misses a crew that has compared with a team whose 30 s ran out first.
- A mark in each verdict of a comparison needs no question, but one lasting doubt would spoil every range that holds it.

## Cost
A start sends one question and gets one answer for each stream that has a standing command on its disk. They cross beside the first comparison. An order that comes as hearsay
waits for the next tick and a round trip to the nearest better copy. Wire 4 has a new message.

## Test
In `ended_orders::old_copies`, `no_radio_shows_an_order_whose_cancellation_waits_in_its_division_s_backlog` failed without the fix for a radio that was off, one that had its own copy and one that ran all along.
`an_order_that_stands_does_not_wait_for_that_backlog`, `a_crew_that_restarts_behind_a_ridge_speaks_for_its_own_disk` and `a_division_on_a_detour_speaks_for_a_reassignment_whose_issuer_is_away` guard the other side.

On real processes the case showed the evacuation before the fix, and nothing after it. The standing reassignment entered in 3 s.
