Status: fixed

# 2115: A message that is saved while reads fail is never sent

## Found by
The swarm's first run with `--extras`: seeds 71 and 98 of the first 100. Seeds 105, 141 and 188 had the same symptom.

## How it showed
A radio whose disk failed some reads answered 201 to a message. It was then in no list, the sender's own included, and reached no one in 300 quiet seconds.

## Cause
A node files its own saved message by the same code as a neighbour's. That reads the disk for an earlier copy, and gives up on an error, since a neighbour offers the message again. No one offers a node's own.

## Fix
A node's own new message can have no earlier copy, so it is filed with no read. It costs nothing.

## Test
`a_message_that_is_saved_while_reads_of_the_disk_fail_is_still_sent` in `crates/sim/tests/swarm.rs`. Its scenario fails without the fix.
