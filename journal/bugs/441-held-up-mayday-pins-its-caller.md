Status: fixed

# 441: A mayday that was held up pins its caller to an earlier place

## Found by
The swarm, at seed 1103038. It has not been tried on real processes.

## How it showed
A radio started on an empty disk, and sent maydays and positions while its crews were paused. Then it fell silent. Every other node listed its maydays at a place from 23 s before its last report, for good,
though `positions` had the last one. The age was true.

## Cause
By reading, the fix of [404](404-old-position-wins.md) raises the rank of a caller's position that comes ahead of its track. Only a position that was taken after that one had come could replace it, and the track's had been taken while both were held up.

## Fix
A position also replaces the held one if its time is later and its start has more events before it (`newer`, in `replica/maydays.rs`).

That is not a proof. After a pause on the way, an earlier start's last position can look so. It then stands only until the later start's track comes, where the old fault lasted for good.

## What failed
Nothing else was tried.

## Cost
None. No format changed.

## Test
`last_word_positions::a_mayday_that_was_held_up_does_not_pin_its_caller_to_an_earlier_place` plays that scenario with eight seeds. Of 24 seeds, 9 showed the fault without the fix, two of them among those eight, and none with it.
