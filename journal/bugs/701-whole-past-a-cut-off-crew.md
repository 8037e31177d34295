Status: partly fixed

# 701: A roll call said "everyone" past a crew that was cut off

## Found by
A model testing from outside, on real processes.

## How it showed
A radio joined a crew that had been behind a ridge for 80 s. An evacuation of its team was confirmed by all that `ic` knew of, the roll call was neither stale nor partial, and `order --wait` exited 0.

## Cause
`sight_of_roll_call` asked only whether the node holds the whole roll call. Lists of commands and maydays already looked at reach.

## Fix
A roll call and its tally name the units of the target that are out of reach or behind, and the issuer if that is. A wait goes on while there are any, and exits 3 if they remain.
An order to one device and a reassignment can gain no one, so only their issuer counts. See [roll calls](../roll-calls.md).

A node takes up to 75 s to notice a lost path, so reach alone left a window. Each crew in the target now adds its own id to the order's receipts, and the roll call names as `behind` those that have not.
Receipts outrank cards, so each link holds a crew's id back until the peer has acknowledged the cards of those who are or have been in that crew. That id takes no spare link.

A dead relay looks the same as one that is cut off, so its roll calls are partial even when all its known devices have confirmed through the next crew.

## What failed
The first fix took the window for a limit. A second reader, a model, did not accept that, since a design that closes it was known.

## What is left
A crew answers once. A radio that joins it later, behind a ridge that has not been noticed, is missing from a roll call that passes for whole, and a cancellation asks for no second answer.
A radio that no crew has heard can't be named at all.

## Cost
By count, nothing on the order's way down. On the way up there is one more item of receipts on each link between units, and a unit's row of receipts grows by up to 40 empty sets and the crews' ids.
In 20 calm evacuations of `1x8x5x4`, sampled every 0.1 s, each roll call was whole in the same sample as its last receipt, after 0.6 to 0.9 s.

One run of `scenarios/division.toml` on each side kept every promise. Other changes landed between the two builds, and one run can't tell a cost from the draw.

| measure | before | after |
| --- | --- | --- |
| last receipt of an order to everyone, p50 and max | 1,009 and 1,403 ms | 979 and 1,331 ms |
| a strike team's and a crew's uplink | 700 and 548 B/s | 750 and 580 B/s |
| age of positions, p99 | 13.6 s | 15.3 s |
| the picture after a return, p50 and max | 2.8 and 6.7 s | 5.1 and 6.7 s |

That report has no measure of when a roll call becomes whole.

## Test
`roll_calls::sight`. With the planted bug `say-everyone-past-a-ridge`, four of its tests fail, and the checker fails 12 of the first 30 swarm seeds from 1000 that draw a newcomer behind a ridge. The audit has `whole_means_in_reach`.
With `let-a-crew-s-receipt-overtake-cards`, `no_crew_s_receipt_overtakes_its_newcomer_s_card` fails on its eighth seed.
