Status: partly fixed

# A stream's first command was never swept

## Found by
A model testing from outside, on real processes. K19 is the journal's own.

## How it showed
A notice stood, `ic` restarted, and two orders expired. The first stayed on every node for good.

## Cause
A stream's first command names the streams before it, so it stayed while any of those had a command, even with nothing after it to put in order.

## Fix
It goes once its own stream and all later ones have nothing left. It still stays between two commands that stand, which is one command for each of the issuer's starts in that time.
K19 is untouched: a header whose body no unit holds is never swept. An issuer also counts a cancellation's hour from its own start, so one that restarts every hour sweeps none.

## What failed
Not built: a sweep that keeps the header alone. Every place that refuses a swept command would need the exception, and the header would still stay.
Putting what it names into the signed sweep has the same flaw: every node would keep that sweep in its place, one for each start.

Rejected on paper: a stream's first command could name every earlier stream that still has a command, so that no order runs through an emptied one. With 256 such streams that is a header of about 2.5 kB, which
the first evacuation after a restart must carry to every device. Naming only some leaves the chain in place when the others' commands are cancelled later. Neither helps a first command with a standing one after it in its own stream,
which needs that header to be put in order. No fix has been built.

## Cost
None was measured.

## Test
`forgetting.rs`: `a_stream_s_first_order_is_swept_with_its_last` failed without the fix. `open_a_stream_s_first_order_is_swept_from_between_two_that_stand` shows what is left.
