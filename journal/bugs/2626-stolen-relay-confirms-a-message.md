Status: fixed

# 2626: A message to a unit whose relay was stolen is `received` too soon

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2621254. [This scenario](../../scenarios/once-failed/tree-2621254.toml) is what is left of it after shrinking.

## How it showed
A team's relay was replaced as stolen while the teams were paused. Two crews later sent that team a message, and had it as `received` within 0.6 s, when the new relay can't have saved it. Seed 2620054 has the same symptom.

## Cause
The stolen relay gave the receipt, to senders that had not heard of the theft. Until they have, no node can do better: every packet is the same as if the relay were in the right hands ([K35](K35-captured-relay-speaks-for-others.md)).
But the receipt also stood afterwards, though the new relay might not be started for hours.

## Fix
A unit's receipt says how many thefts of its relays the giver knew of. A node that knows of more shows the message as not `received`, and the new relay confirms it again. A message that was closed before the theft stays as it was.

The checker now allows a thief's receipt while the reader need not have heard of the theft, and no longer.

## What failed
Nothing else was tried.

## Cost
One of the 2 B of [2722](2722-message-forgets-a-moved-crew.md). A message that the relay took before it was stolen is also not `received` until the new one has it.

## Test
`messages::a_stolen_relays_receipt_counts_for_no_one_who_knows_of_the_theft` failed without the fix. Seeds 2620054, 2622470 and 2622507 are right with both changes.
