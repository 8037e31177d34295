Status: fixed

# Long orders in an outage stopped a link's comparisons for good

## Found by
A model testing from outside, on real processes.

## How it showed
A team was behind a ridge for 70 s, and was given 220 notices of 1,000 bytes. It got them all on its return, but began no comparison again. Its division
counted `items_unauthorised` with no forger. A second team that later detoured through it never got its evacuation.

## Cause
After 50 s of silence a probe frame is empty, and an item is cut into pieces whenever it does not fit an empty frame. So one probe cut every waiting
order. The limit of 256 answers on a link counted those pieces, and dropped the team's questions after the link had acknowledged them. A comparison had no timeout.

## Fix
- A probe stops at the first item that it cuts, by the same code as any frame of orders. Orders and maydays are no longer exempt from the limit on
  waiting pieces, but count only their own class's.
- The limit on verdicts counts verdicts, and that on answers about strays counts those.
- A comparison whose questions have been acknowledged, and have had no answer for 20 s, asks them again with fresh digests. It keeps what it has
  settled. Each record that arrives adds 0.7 s, because a verdict rightly waits for a backlog. The wait doubles each time in a row. `resync_stalls` counts it.

Asking again proves nothing. A link is level only by verdicts, as before.

## What failed
- A plain timeout. A verdict can wait minutes for the records that it calls for, and each new question discards it.
- Sending the same question again. Its digests are old, so the upstream would send again all that had crossed since.
- Starting the whole round again. It would compare the commands for ever, if a later section kept stalling.

## Cost
Up to 32 probes for each stall. No format changed.

## Test
`long_items::comparisons_go_on_after_long_orders_have_waited_out_an_outage`, with 220 and 2,200 orders, and `a_question_that_gets_no_verdict_is_asked_again`.
Both failed before the fix.
