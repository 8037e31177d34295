Status: fixed

# 900: A disk that could not be read opened a cleared mayday again

## Found by
Swarm seed 5101397.

## How it showed
`d1` had listed a mayday and then closed it, while it was cut off from `ic`. Its disk began to fail every read. When the ridge ended, `ic` sent its own copy, which was still open.
`d1` listed the mayday again in one read, of a list that was `stale`. It was gone 1.6 s later.

## Cause
A clearing holds only for the seal that it names, so that one made ahead of its mayday hides nothing. Memory had the ids of each device's last 64 clearings, but not their seals.
`weigh_clearing` therefore read the clearing from the disk for every copy that came. When that read failed it took the safe side, and listed the mayday.

The seed's old disks were a false lead. The test has none.

## Fix
Memory keeps the seal beside each of those ids. Beyond the last 64 of a device only the disk can tell, as memory must not grow with the season.
Such a mayday is listed, and its list was already `stale`. Its row now has the doubt `clearing_unread` too.

## What failed
Trusting the id alone was weighed, and not built. A forged clearing would then hide a mayday for as long as the disk fails.

## Cost
Nothing on the air. By count, it is 9 B and their padding for each clearing in memory, and one read fewer for each old copy.

## Test
In `clearings`, `a_disk_that_cannot_be_read_does_not_open_a_cleared_mayday_again` and `a_mayday_says_so_while_only_a_failing_disk_can_tell_whether_it_was_cleared`. Both failed before the fix.
The seed is in `scenarios/once-failed/`.
