Status: open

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
None has been tried. Only those that the peer may lack should count towards the 32. A count of them would spare each frame a look through the whole queue.

## Test
`maydays::moved_crews::open_2627_asking_after_many_maydays_of_a_leaver_keeps_no_list_partial` is expected to fail. It needs only 100 maydays and one move.
