Status: fixed

# 2428: Crews' own talk hid a message to command from TAK

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
After one message to `ic` and 105 within crews, a handset that connected at `ic` got none.

## Cause
The gateway kept the last 100 messages to anyone, and chose among them afterwards. A connected handset would also miss some if over 100 came between two reads.

## Fix
It follows the log by its cursor, and keeps the whole last hour of those that its handsets are shown. At its start it reads the newest page first, and goes back a page at a time. Receipts are read by id, so no talk pushes one out either.

## Cost
A handset that connects may get over 100 messages. After a node's restart no message has an age, so a new gateway may read the whole log in the background.

## Test
`test_tak_crowded_talk` failed before.
