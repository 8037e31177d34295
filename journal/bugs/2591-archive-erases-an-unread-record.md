Status: fixed

# 2591: An archive could erase an unread record

## Found by
A model that tested real processes at `6c00bc3d`.

## How it showed
`archive` during `store_unread` erased 150 orders that its file lacked, as the store opened while the file was synced.

## Cause
The copy and the request to drop its lines are separate calls, and nothing tied them to one set of rows. A salvage or a restore between them would have done the same.

## Fix
Each page of the record names the node's start, and the request carries the name that the verb read before its copy. A store that opens late with other rows, or is salvaged, is a new start, which refuses the request.
A node also refuses while it can't read its store or has yet to check it. The verb looks for those two doubts first, so it leaves no file that lacks lines.

## Cost
A large store can't be archived for some minutes after a start. A program that calls `DELETE /v1/record` itself must pass `start` to be guarded against a restart.

## Test
`a_post_that_has_not_read_its_store_makes_no_archive` in `crates/cli/tests/failing_disks/unchecked.rs` fails without the fix. The two tests in `crates/sim/tests/cluster/record/copies.rs` cover each refusal of the node.
