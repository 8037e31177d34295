Status: fixed

# A cleared mayday opened again when its caller returned

## Found by
A model testing from outside, on real processes.

## How it showed
A caller moved to another team, its mayday was cleared, and it moved back a minute later. Its old team listed the mayday for up to 1.6 s.

## Cause
The old team kept the open mayday as a stray, and a clearing went only where the caller was. On the return, the card came first.

## Fix
A node that had the mayday open also sends its clearing to the teams that the caller's card says it has left. One that has let the card go sends it to all below.
For a team that is cut off meanwhile, the caller brings the clearing. It queues its last 64 for any crew of a team that it has left, and no link sends a device's card while one of that device's clearings
is unacknowledged (`peer/outbox.rs`). So the order holds at every hop, whatever is lost and whatever queued the card.

A caller that has not heard of the clearing can't bring it, and then no one in reach knows of it. A card can still come first inside a new mayday of the caller's, or on a link that loses over 75%. Neither waits for anything.

## What failed
The returning radio was made to send its last clearings ahead of its card. A lost frame or another way for the card undid that order, in one seed of five, and a restart would lose them. The rule now sits where every card passes, and the clearings come from the disk.
Hiding a returned caller's maydays until a comparison was ruled out, as it would hide real ones.

## Cost
One clearing on each link to a team that the caller has left. In a division that it has visited and whose compaction has dropped its card, one on every link that leads to a holder.
A past caller that returns to a team sends its clearings again in each new session, and its move waits a round trip on each link that lacked one.

## Test
`forgetting.rs`: `a_team_does_not_list_a_mayday_that_was_cleared_while_its_caller_was_away` failed without the fix. So did `nor_does_a_team_that_has_been_cut_off_since`, which tries 20 seeds.
