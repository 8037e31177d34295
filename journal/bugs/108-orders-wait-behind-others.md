Status: fixed

# An evacuation waited behind other people's orders, or for a parent that kept rebooting

## Found by
A model testing from outside, on real processes.

## How it showed
1. A division was switched on while 700 notices for its second team waited at `ic`. A crew of the first team evacuated itself. Its radio held the order, and showed it after 131 s.
2. Behind a ridge, a team's node rebooted every 10 s. A radio that had just been switched on never showed its crew's evacuation.
3. With two divisions, 2,000 notices for one held up the other's evacuation for 100 s.

## Cause
After a start, a radio shows most orders only once it has compared with its crew, as its disk may have lost a move. The crew refused until it had
compared with its team, and so on up to `ic`. Only the lack of any upstream ended that wait.

In the third, a fresh command is also queued for the unit that stands by for its target. It was never withdrawn, and orders cross in number order.

## Fix
- A unit answers comparisons of commands 30 s after its start at the latest, as one that is cut off already did after 15 s. What it lacks follows when
  it comes. Its word on whom it has heard is unchanged, so replies below it stay `stale`.
- A device counts the ticks for which each issuer's next command has waited with an upstream in reach. At 40 it enters as a `repeat`, past any earlier
  command that has not come or can't be shown. An entry leaves at least 15, and each further command that comes for the device adds 2, so its own backlog still enters in order. A reassignment never
  enters this way, nor a command that no unit has vouched for in this start.
- A standby's copy that has not crossed in its 4 s is withdrawn.

This is a guess on the safe side. A radio on an old disk, whose crew can't compare for 40 s, may show an evacuation of a crew that it has left. It is marked as a repeat.

## What failed
- The device's deadline alone. A radio that was off at the issue does not hold the order, and only a comparison brings it.
- The unit's deadline alone. A crew that reboots every 10 s never reaches it.
- A deadline that only entries put off. On a link of 1 kbps the first of 50 orders were lost and came last, so the rest entered before them.
- Counting time in place of ticks. A paused radio would give up as it woke, just before its answer came.

## Cost
A node may now be `ready`, with stale replies, while a unit above it is still fetching commands. It may be sent a command whose cancellation that unit has yet to get,
which then follows. The first case takes about 30 s. An order whose earlier one is stuck, while others keep coming for the same device more often than every 6 s, can still miss its 60 s. No format changed.

## Test
The four tests of `held_up_orders`, and `many_orders::an_order_whose_earlier_ones_never_come_enters_as_a_repeat_in_time`, all failed before the fix.
`a_pause_does_not_use_up_that_wait` guards against a needless repeat.
