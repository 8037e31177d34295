Status: partly fixed

# A cleared mayday opened again when its caller returned

## Found by
A model testing from outside, on real processes.

## How it showed
A caller moved to another team, its mayday was cleared, and it moved back a minute later. Its old team listed the mayday for up to 1.6 s.

## Cause
The old team kept the open mayday as a stray, and a clearing went only where the caller was. On the return, the card came first.

## Fix
A node that had the mayday open also sends its clearing to the teams that the caller's card says it has left. One that has let the card go sends it to all below.
A team that is cut off from the clearing until the caller returns can still list it until the clearing comes.

## What failed
The returning radio was made to send its last clearings ahead of its card. A lost frame or another way for the card undid that order, in one seed of five, and a restart would lose them, so it was taken out.
Hiding a returned caller's maydays until a comparison was ruled out, as it would hide real ones.

## Cost
One clearing on each link to a team that the caller has left. In a division that it has visited and whose compaction has dropped its card, one on every link that leads to a holder.

## Test
`forgetting.rs`: `a_team_does_not_list_a_mayday_that_was_cleared_while_its_caller_was_away` failed without the fix. `open_nor_does_a_team_that_has_been_cut_off_since` shows what is left.
