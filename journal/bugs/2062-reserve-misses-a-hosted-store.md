Status: fixed

# 2062: A full disk's reserve did not cover a new hosted store

## Found by
A model testing from outside, on real processes: the outside case `stores/reserve_does_not_cover_a_first_single_resource`.

## How it showed
A division with a full disk got its first single resource. It had `store_unread`, and no roll call above it was whole, though its reserve was untouched.

## Cause
Each store has its own reserve, and one that is made on a full disk has never had the room.

## Fix
A hosted store that can't open for want of room gets an eighth of its host's reserve, and keeps what it does not use as its own. The host keeps at least half. A reserve now measures its file before each use.

## What failed
The first draft gave half of what was left at each try. A runaway log would then have drained the host's reserve through the retries.

On a busy machine the case then failed once, with `cannot_save` and only one share given. By reading, the hosted team and crew were made at once and split that share. New hosted stores are now made in turn. No test forces that race.

## Cost
One `fstat` or two in each commit.

## Test
`at_boot::a_hosts_reserve_makes_room_for_the_stores_of_its_first_single_resource`, on a small file system, failed without the fix.
