Status: fixed

# 2680: A relay whose reads failed passed no message

## Found by
A model that tested real processes at `6c00bc3d`.

## How it showed
In 6 of 6 runs the messages waited until reads worked, and the list at `ic` looked whole. The tester traced it to `sync/memos.rs`.

## Cause
A node reads its disk to learn whether a message is one that it has already closed. If that read failed, it dropped the message and left it to the next comparison, which failed in the same way.

## Fix
The node passes such a message on as a new one, and tries the read again at every tick (`sync/memos/unread.rs`). Until the disk answers, it writes no row of it, and neither lists it nor gives a receipt. So a message that it had closed is not listed twice. Its list has the doubt `messages_unread` meanwhile.

## Cost
A closed message that comes again while reads fail travels once more, as far as the first node that can read its disk.

## Test
`crates/sim/tests/cluster/slow_disks/unreadable.rs`. Its first two tests fail without the fix, and the third guards against a message that is listed twice.
`a_relay_whose_reads_fail_passes_messages_on` in `crates/cli/tests/failing_disks.rs` shows it on real processes, and fails without the fix.
