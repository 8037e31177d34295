Status: fixed

# After 256 streams a device took no more orders, and at 1,000 a new radio froze

## Found by
A model testing from outside, on real processes.

## How it showed
`ic` started 260 times, with two standing notices for another team in each start. Its next evacuation never entered the inbox. After 1,000
starts, a radio on an empty disk used a minute of CPU, and a mayday took 40 s to save meanwhile.

## Cause
A node kept the gaps of 256 streams, and dropped the first to make room. But an order needs those of all earlier streams at one instant, so each
answer pushed out another.

`Inbox::next` worked out the whole past of every stream that had something due, and compared each with all the others. It did that for each
of a batch's 256 entries, in one turn of the loop.

## Fix
A gap is kept for every stream that a held command names, so their number follows the node's view. The cap of 256 now applies only to streams that
nothing names yet, which no order can be waiting for.

Choosing the next command takes one pass over the streams, as each names only earlier ones, and works out one past. A batch has fewer entries
once the log is over 2,000 commands, so that it looks at about 500,000 in all.

## What failed
- No cap at all. A captured relay could then fill the memory of all below it with gaps of invented streams.
- Remembering in the inbox how far each stream is settled. A move changes what binds the device, and would have to undo that.

## Cost
A device keeps a gap for each stream with a standing command for others. Its memory was not measured. With 30,000 commands held, a batch has 16 entries, so
a backlog takes more fsyncs. A stream that still stands costs each new session its gap, and each empty disk its first header, as before. After 1,000 starts,
the new radio used 2 s of CPU and saved a mayday at once, but took 76 s to confirm an evacuation, as 1,000 standing notices crossed its link first.

## Test
`many_orders::an_order_is_applied_after_hundreds_of_its_issuer_s_starts`, which failed before the fix. `crates/crdt/tests/gaps.rs` and
`crates/crdt/tests/many_streams.rs` have 2,570 streams.
