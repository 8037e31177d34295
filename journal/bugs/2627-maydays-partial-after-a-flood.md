Status: fixed

# 2627: Lists of maydays are partial long after a flood on slow links

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2621452. [This scenario](2627-2621452.toml) is what is left of it after shrinking.

## How it showed
On links of 9.6 kbps with 200 moves an hour, one radio sent 500 critical events of 200 B, and a division swapped disks. At the check, 1,835 s into the run, lists of maydays in both divisions and on both posts were `partial`.

## Cause
A unit keeps the open maydays of a caller who has left it, and offers them upward every ten minutes to learn whether they are cleared. At the check a crew held 115, listed none, and its uplink was full.

By reading, `owes_old_mayday` (`peer/held_back.rs`) leaves out a mayday that is only being asked after. But it looks at no more than 32, and takes any longer queue for maydays that are held back.
So lists are `partial` while each such offer crosses, and not for good. The check fell just after the third. No mayday is hidden.

## Fix
Only those that the peer may lack count towards the 32. They are found by subtracting sets, one track at a time.

## What failed
To filter the queue entry by entry is one line, but each frame would then look through up to 8,000 maydays of each caller. A running count would have to follow every change to the queue and to what the peer holds. Neither was run.

## Test
`maydays::moved_crews::asking_after_many_maydays_of_a_leaver_keeps_no_list_partial` failed without the fix.
