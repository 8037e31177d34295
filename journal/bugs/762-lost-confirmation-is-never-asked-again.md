Status: fixed

# 762: A relay that misses one confirmation of a mayday never asks again

## Found by
A pinned test, after other changes had redrawn its losses. With other seeds it failed 12 times in 240.

## How it showed
A radio listed a caller by a move that all others had lost, and asked after it every ten seconds. The caller moved on, and the radio's list stayed stale, with the mayday in it, for as long as we ran it.

## Cause
A log showed the division with the mayday in its custody for good. It passed no further question up, as it already awaited an answer. Its team got confirmations over the standby link, and those bring no card.
By the code, a question is lost if it is asked while an earlier copy of the mayday is still on its way: it counts as delivered with that copy. We did not catch that moment in the log.

## Fix
A mayday that is still unconfirmed after 8 s goes up again, while `ic` is in reach, unless it is one of a flood.

A node does that for one mayday in each 8 s, the one that has waited longest.

## What failed
The first version asked after every such mayday. On slow links most confirmations are only late, so that crowded them: scenario 81305 was late in 28 of 120 draws, and in 16 with the limit. See [slack](../slack.md).

## Cost
Counted: one more copy every 8 s of a mayday that has been acknowledged and not confirmed, which is rare.

## Test
`no_relay_stops_asking_after_a_caller_for_want_of_one_confirmation`, which failed with the fix switched off.
