Status: partly fixed

# A stream's first command was never swept

## Found by
A model testing from outside, on real processes. K19 is the journal's own.

## How it showed
A notice stood, `ic` restarted, and two orders expired. The first stayed on every node for good. With 30 starts between standing orders, 30 ended ones stayed.

## Cause
A stream's first command names the streams before it, so it stayed while any of those had a command, even with nothing after it to put in order.
It named only the last of them, so the order of two standing commands ran through every start between.

## Fix
It goes once its own stream and all later ones have nothing left. A new stream also names each that still has a standing command, if there are up to eight besides the last. A stream that has nothing left then goes whole,
once every later one that is kept names all the kept ones before it.

Two things are left:

- An ended first command stays while its own stream has another and an earlier stream does too. That is at most one for each command that is kept anyway.
- The chain stays behind a stream that was opened by an earlier release, or while more than nine streams had standing commands, until that stream has ended.

The other rests are [2307](2307-header-with-no-body.md) and [2374](2374-restarts-put-off-sweeps.md).

## What failed
Not built: a sweep that keeps the header alone. Every place that refuses a swept command would need the exception, and the header would still stay.
Putting what it names into the signed sweep has the same flaw: every node would keep that sweep in its place, one for each start.

Naming every stream that stands was rejected on paper. With 256 of them that is a header of about 2.5 kB, which the first evacuation after a restart must carry to every device.

## Cost
The first command after a start is up to about 64 B longer. No format has changed.

## Test
`forgetting::a_stream_s_first_order_is_swept_with_its_last` and `first_orders::the_ended_orders_of_many_starts_are_swept_from_between_those_that_stand` each failed without its fix.
`first_orders::a_radio_that_missed_them_all_applies_the_rest_in_order` guards the other side. `forgetting::open_a_stream_s_first_order_is_swept_from_between_two_that_stand` shows the first of what is left.
