Status: open

# K24: Deadlines are missed on nearly useless links

## Found by
The swarm; it is the journal's own.

## How it showed
About one run in eight misses a deadline on links that lose over 75% or run at under a third of their rate. With 2.4 kbps, 95% loss and 2 s of delay,
an order just after a restart was late in 13 runs of 20.

## Cause
In part it is chance, which no design removes. Such a link sends 18,000 B in a minute. With an order of 200 B on the air, at most 90 copies fit,
and all are lost once in 100 times (0.95 to the power of 90). After a restart, a hello and a welcome must cross first.

That bound is far below 13 in 20. We have not traced how much of the rest could be saved.

## Fix
None yet.

## What failed
No fix was tried.

## Cost
None, as nothing has changed.

## Test
`open_deadlines::open_an_order_crosses_a_nearly_useless_link_in_a_minute` is expected to fail. The swarm's gate keeps the rate from rising.
