Status: fixed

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
- A unit leaves itself out of its word of who has caught up. So every list of orders and every roll call that it could add to names it as `behind`.

## What failed
These were ruled out on paper.

- **Have the daemon edit each kind of reply.** The next kind would be forgotten, and `ic` would still give the all-clear.
- **Only leave the node out of the word of who has caught up.** That covers no radio. It was first ruled out for units too, as a wait for an order then exits 3 while a relay in its target has no card.
  But that store may hold an order, or the only card of a silent newcomer, so the wait can't truly succeed. A dead relay has the same effect.
- **A set of unread units in the advert.** It would let a reply name the cause, for a byte in every advert.

## What is left
Other nodes' words for `behind` are "still catching up", and for a radio they name a unit above it. The node's own status names the cause.

## Cost
Nothing on a sound disk. While a store is unread, it is one byte in each frame that has the mark, by count. `ic` gives no all-clear for as long as that node runs so,
even if the store turns out to hold nothing.

## Test
`no_list_gives_an_all_clear_while_a_node_cannot_read_its_store` in `crates/cli/tests/failing_disks/at_boot.rs` pulls the card of a radio and of a crew, on real processes.
