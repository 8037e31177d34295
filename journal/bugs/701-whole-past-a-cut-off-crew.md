Status: fixed, but for a limit that is proved below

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

A crew answers once, so two gaps were left: a cancellation rested on the answers to its order, and a radio could join after the answer.

- Each crew now answers a cancellation too, on rung 41, behind its cards. A crew also answers its own orders, since a unit above it may read or cancel them.
- A whole roll call says as of when it is whole: `targets_age_ms` in the API, and a line in the command line and the console. That moment is the later of the issue and
  the oldest watermark of the target's crews. Watermarks already went up every 5 s. A link now claims one only while it is level and owes no card, so it dates who is in each crew.

## What failed
The first fix took the window for a limit. A second reader, a model, did not accept that, since a design that closes it was known.

These were weighed for the later joiner, and not built.

| option | why not |
| --- | --- |
| Date every roll call by its issue | It is true, but says nothing of an evacuation's last 40 minutes |
| Have crews answer each standing order again every few seconds | It gives what a watermark gives, at a cost for each order |
| Have each read ask every crew | The date is then one round trip old, and the gap is still there. Any client could fill the air |
| Call a roll call partial unless its date is now | By the proof below, none would ever be whole |

## What no node can know
No reply can be whole as of the moment that it is given, whatever is spent on air.

Take any run in which a node gives a whole roll call at time T, and any crew of the target other than that node. Let S be the last time at which that crew, or a radio beside it,
sent anything that bears on the node by T. A frame takes time, so S is before T. Now take a second run that is the same up to S. Just after S a ridge cuts the crew off, with a radio
of another unit beside it, and that radio joins the crew. The node gets the same datagrams at the same times in both runs, since whatever was sent after S had not come by T in the first run either.
So it gives the same reply, and in the second run that reply lacks a target. More traffic moves S closer to T, but never to T.

The most that a reply can truly say is "whole as of S", and it now says that. What happens after S is only late: the crew gives the newcomer the order without the issuer,
the name comes with the card, and the roll call turns partial if the ridge lasts. A radio that has joined a crew that has not heard it has sent nothing that the crew could pass on,
so the date speaks of those whom a crew had heard.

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

The later fixes add nothing to an evacuation from above a crew, by count. A cancellation, or a crew's own order, costs one more item of receipts on each link between units.
A watermark waits for a tick at which its link owes no card, so the summaries that it dates look older while cards are crossing.

## Test
`roll_calls::sight`. With the planted bug `say-everyone-past-a-ridge`, four of its tests fail, and the checker fails 12 of the first 30 swarm seeds from 1000 that draw a newcomer behind a ridge. The audit has `whole_means_in_reach`.
With `let-a-crew-s-receipt-overtake-cards`, `no_crew_s_receipt_overtakes_its_newcomer_s_card` fails on its eighth seed.
`no_cancellation_s_roll_call_is_whole_before_a_ridge_has_been_noticed` failed before crews answered cancellations. `a_whole_roll_call_that_lacks_a_newcomer_is_dated_before_it_joined`
requires what the limit says, and `no_roll_call_s_date_overtakes_a_newcomer_s_card` fails with `date-a-roll-call-past-its-cards`.
