Status: fixed

# 305: Handsets are never told that an evacuation has ended (with K17)

## Found by
A model testing from outside.

## How it showed
Past 32 ended orders, or after a restart of the gateway, no chat told of a cancellation. A unit's handsets got about 750 chats for
70 ended notices.

## Cause
The list was trimmed to 32 ends before connections had seen it, a unit took the trimmed ones for news again, and nothing was kept
across a restart.

## Fix
The gateway keeps its orders on disk (`memory.rs`), with the ends that it owes to each handset (`handset/post.rs`). An owed end is
never trimmed, and is sent on each connection until the handset has been heard 3 s after it. An order that a list lacks is looked
up by its id, and counts as ended only if a node that is current has lost it; the chat then says so.

## What failed
A larger trim only moves the limit. Counting an end as told once it is written loses it on a connection that has died unnoticed.

## Cost
A file in the gateway's folder, written whole at each change; the systemd unit may now write there. A new order or alert waits for
that write, for half a second at most. An end may come twice, under one message id.

## Test
`test_an_end_is_told_once_however_many_follow_it_and_whatever_restarts` in `interop/test_tak_orders.py`, and
`an_end_that_a_handset_has_yet_to_hear_outlasts_any_number_of_others` in `crates/tak`.
