Status: partly fixed

# 810: "No mayday is open." while a store that could not be read held one

## Found by
A model testing from outside, on real processes.

## How it showed
A radio, or its crew's relay, saved a mayday that had yet to leave, and restarted with its card missing. Its own list of maydays was empty and not stale,
and `ic` printed "No mayday is open." Only that node's status had the doubt `store_unread`. The mayday came after the repair.

## Cause
The fix of [705](705-read-only-card-at-boot.md) starts such a node as on an empty disk. Only the daemon knew, and it added the doubt to the status on its way out.
The node caught up as any empty one does, and then passed for whole. But an empty disk's records are lost, and these are still to come.

## Fix
The daemon tells the node, and no longer edits the reply.

- The one function that gives every read its `stale` says yes while the store is unread.
- The replies that have no `stale` have the doubt: the status, the inbox, the events and the bans. The list of maydays has both.
- Each frame has the mark of [761](761-present-caller-hides-its-mayday.md), which says that old maydays are still to come. So lists of maydays on the way to `ic`,
  and below the node, are `partial`, with `behind`.

## What failed
These were ruled out on paper.

- **Have the daemon edit each kind of reply.** The next kind would be forgotten, and `ic` would still give the all-clear.
- **Leave the node out of the word of who has caught up.** That covers no radio, and every wait for an order would exit 3 while one relay has no card.

## What is left
Other nodes' lists of orders and roll calls don't show that a store is unread. An order that only that store holds has reached no one, and comes after the repair.
`ic` names the division that is `behind`, and not the node, and its words for that are "still catching up". The node's own status names the cause.

## Cost
Nothing on a sound disk. While a store is unread, it is one byte in each frame that has the mark, by count. `ic` gives no all-clear for as long as that node runs so,
even if the store turns out to hold nothing.

## Test
`no_list_gives_an_all_clear_while_a_node_cannot_read_its_store` in `crates/cli/tests/failing_disks/at_boot.rs` pulls the card of a radio and of a crew, on real processes.
