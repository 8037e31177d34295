Status: fixed

# 921: After two lost disks, an older position was shown as the last

## Found by
A model, reading the code.

## How it showed
A radio lost its disk, and reported a new position to a crew that knew nothing of the first disk. A restart made both forget its age, and the radio lost that disk too. `ic` then showed the first disk's position, with no doubt.

## Cause
A start's rank comes from its disk. The radio puts its present disk's starts last, and a relay can do so by a position's age. Here neither can: swap the two disks in time, and every node holds the same records.

## Fix
The node says that it doesn't know. Two starts share a rank only if they ran on disks that no one has put in order. While any do, the position has the doubt `maybe_elsewhere`, in the list of positions and on that radio's maydays.
The doubt ends with a position that was taken after this node had heard of all those starts.

## What failed
Reading the ranks from the disk for each reply was ruled out on paper. After a restart no position has an age, so `ic` would read every start of 40,000 radios. A device's folded past now keeps its ranks as ranges.

## Cost
One set of ranges, nearly always of one range, for each device that has restarted. The shared ranks stay, so that radio has the doubt again after each later start, until its first position.

## Test
`a_position_is_in_doubt_while_no_one_can_put_two_lost_disks_in_order`.
