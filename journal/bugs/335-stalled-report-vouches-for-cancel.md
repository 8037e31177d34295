Status: fixed

# 335: A cancel that stalls together with a report clears a newer 911

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A connection stalled from its first event, the clock was set back, and the handset called on a new connection. The report and the cancel then arrived together, and the cancel cleared that call.
The fix of 323 was incomplete.

## Cause
The stalled report set the connection's clock, so the cancel seemed prompt.

## Fix
A connection's clock vouches for an event only if it has run steadily since before the newer event arrived. Otherwise the event must be prompt by the newer connection's clock, within 2 s.

## What failed
Refusing only what is dated in the newer connection's future misses any stall that is longer than the clock's step. With no slack it would also refuse prompt cancels for a millisecond of jitter.

## Cost
A handset whose clock is changed while it has two connections can be refused a cancel or an answer on the older one. It is told, and the newer one works.

## Test
`events_that_stalled_together_do_not_vouch_for_each_other` in `crates/tak`.
