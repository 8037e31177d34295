Status: fixed

# 2362: A read that never returned stopped a running node

## Found by
Reading, as the rest of [705](705-read-only-card-at-boot.md).

## How it showed
A client's read of old events, or a neighbour's request for one, hung the node's only thread. It then relayed nothing for as long as the disk hung.

## Cause
The node read its store on its own thread.

## Fix
A thread of its own now does each scan, and hands the rows over in chunks (`daemon/src/reader.rs`). After 10 s without one, the read counts as failed, which the node already bears. Later reads fail at once until that one has returned.

## What failed
Two cheaper ways were ruled out on paper. A watchdog can't end a process whose thread waits in the kernel, so its ports would stay taken. To hand over only the reads that miss the kernel's cache needs `RWF_NOWAIT`, which not every file system has.

## Cost
One more thread on each node, and two switches of thread for each read of the disk. A page of 200 critical events took 3.2, 3.8 and 14.8 ms, against 0.7, 1.1 and 1.5 ms before. Those are medians at a load average of 127 on 32 cores, and the new one was a development build.
The node stands still for 10 s when a hang begins.

## Test
`a_read_that_never_returns_does_not_stop_a_running_node` in `failing_disks`, and the test in `reader.rs`.
