Status: fixed

# 2345: The list of maydays keeps turning partial while a moved crew's caller is silent

## Found by
A model that tested the fix of [2271](2271-silent-caller-holds-its-crews-move.md) on real processes.

## How it showed
With every unit in contact, a third or more of `ic`'s reads said that the caller's old division was behind, for as long as the tester looked.

## Cause
The old chain offers the mayday upward every 10 s, to learn of its clearing. A frame is marked while any old mayday is owed on its link, so each offer passed for one that an outage had held back.

## Fix
A mayday that the unit at the other end has had in this session marks no frame. That also covers a mayday that goes again to ask for its confirmation.

The tester's other symptoms, a mayday that stayed on the old division's list or came back to it, are [2385](2385-old-division-never-hears-of-a-caller.md).

## What failed
The fix was held back once, as the pinned scenario 6280 was late under its draws.

## Cost
None.

## Test
`maydays::moved_crews::asking_after_a_silent_caller_is_not_taken_for_a_mayday_that_is_held_back`, which was an expected failure before.

## Why 2385 was not enough
A replay of the storm's 276 writes on real processes, with no faults, had 21 of 25 reads partial at `10142a9f`, and none at `793291b5`. But the review of strays offers each one upward every ten minutes, which has the same effect. In 18 of 20 random histories of calls and moves with no faults, `ic`'s list turned partial at that review, and not in the three minutes before it.
