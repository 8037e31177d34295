Status: fixed

# 705: A relay that booted on a read-only card took its crew off the air

## Found by
A model testing from outside, on real processes.

## How it showed
A crew's card came up read-only after a power cut. The relay exited 59 times in a minute, and neither of its radios got an evacuation.
A relay that was already running on the same card carried on.

## Cause
A start needed a store that was open for writing, and any failure on the way there ended the process. So the same happened with no room for a first store,
with a `data/` that was missing or unreadable, and with a damaged store that could not be copied.

## Fix
Only a store that is not this node's ends a start now. After any other failure a *stopgap* takes the store's place (`daemon/src/boot/stopgap.rs`). It refuses every batch, which
the node already knows how to bear, and the node says `cannot_save` from its first moment.

- If the store can be read, the node starts on its rows, through a connection that writes nothing and takes no lock. So a radio's old mayday still leaves.
- If not, it starts as on an empty disk, and its status has the doubt `store_unread`. That is safe because any start may be from an empty disk, and this one confirms nothing.

A thread tries a whole start every second, or less often if a try is slow. Once one works and the store has the rows that the node began with, the running node carries on with it, and saves
what it has shown from memory. Otherwise the new start takes over, which to the rest of the incident is a restart.

The read-only connection trusts a log that it can't sync only if `last-commit` names that log's last commit. Otherwise a repeated request could be confirmed from a commit that a power cut takes back.

## What failed
These were ruled out on paper.

- **A store in memory, or in a temporary folder.** The node would confirm writes that the next power cut loses.
- **Always start as on an empty disk.** It is simpler, but a mayday that only that card holds would wait for the card's repair.
- **Always restart once the disk works.** A cut-off radio would lose the evacuation that it had shown from memory, just when it could have saved it.
- **Open the store with SQLite's `immutable`.** That ignores the log, which after a power cut has the newest commits.

## What is left
A disk whose reads fail is still given 20 s to recover before the node starts, which is bug 216.
A damaged store on a read-only card is not salvaged into memory, so its rows wait for the card. The node's keys and settings must be readable, or it does not know who it is.

## Cost
Nothing on a sound disk. While it waits, a node has one more thread. At the moment when the disk works again it reads its store once more, and holds two replicas until one is dropped. Neither was measured.

## Test
`crates/cli/tests/failing_disks/at_boot.rs` runs real processes on a read-only mount, a damaged store on one, a full disk, a missing one and one whose reads all fail.
The outside case gave 0 of 2 radios on `ab17874`, and gives 2 of 2.

## A read that never returns
That held a start up for as long as it hung. The store is now opened on a thread of its own. After 30 s the node starts as on an empty disk, with `store_unread`, and the first start takes over when it ends.
`a_read_that_never_returns_does_not_keep_a_node_from_starting` failed without that. An idle device had 1,840 to 1,916 kB of anonymous memory with the thread, and 1,848 to 1,892 without, in three starts each.
A read that hangs while the node runs is [2362](2362-hung-read-stops-a-running-node.md).
