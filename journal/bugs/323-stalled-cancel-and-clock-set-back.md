Status: fixed

# 323: A stalled cancel clears a newer 911 if the clock was set back

## Found by
A model testing from outside, on real processes. It repeated, and its control passed.

## How it showed
A cancel stuck in a connection while the phone's clock was two minutes fast. The clock was corrected, the phone called again on a new connection, and the old cancel then cleared that call.

## Cause
An event on the older connection was judged by its date alone, which was by another clock. It is the rest of 302.

## Fix
Each connection's own clock shows how long an event was held up. One that was held up since before the newer event arrived is refused. With no earlier event to go by, so is one that is dated in the newer connection's future.

## What failed
Refusing everything from an older connection would keep a handset that has two from ever cancelling. The clock that dates chats is no use, as a backlog sets it back.

## Cost
None was found. A report that stalled along with the cancel got past this fix, which is 335.

## Test
`an_event_that_stalled_is_overtaken_though_the_clock_was_set_back_meanwhile` in `crates/tak`.
