Status: fixed

# 130: A former host gave a new guest a cancelled evacuation and a cleared mayday

## Found by
A model that tested a fix from outside, on real processes.

## How it showed
A guest left its team's evacuation and mayday with a crew of another division, and went home. Both ended. A minute later a team-mate was switched on beside that crew.
In 4 runs of 8 its inbox got a `repeat`, and `cancelled` 1 to 2 s later. The mayday showed for up to 2.6 s, marked stale.

## Cause
Once the guest had gone, no comparison covered the host's copies, and no end was sent there. It gave them to the next guest before it had compared them again.
That came with the fixes of 106 and 124, without which such a radio gets no orders at all.

## Fix
- Every 5 s a unit marks as hearsay the standing commands that its side no longer needs. The rule of [127](127-cancelled-reassignment-from-old-disk.md) does the rest. That also covers what is left from a detour, from a mover, or from standing by for another unit.
- A clearing goes down every link that its mayday has crossed in that session. A unit offers its stray maydays in each new session, so the trail outlasts a restart.

A host that is cut off from the end still passes its copy on, as any cut-off unit does.

## What failed
Holding back a guest's comparison until the host had compared was rejected on paper. Each unit above the host has old copies too, and would have to say when it had compared.
With two divisions the mayday's test passed without the fix, as the division that stands by gets the clearing's notice.

## Cost
A clearing crosses each link that its mayday did. A new guest's first order from an old copy waits for a round trip to the nearest unit that needs it all the time.

## Test
In `ended_orders::old_copies`, `a_former_host_gives_a_new_guest_no_order_that_has_ended` and `a_former_host_gives_a_new_guest_no_mayday_that_has_been_cleared` failed without the fix.
`a_former_host_gives_a_new_guest_what_still_stands` guards the other side.

On real processes both showed before the fix, and neither after it. A second tester had found that a cancelled reassignment moved a radio for good in the same way, and that case is right too.
