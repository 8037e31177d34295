Status: open

# 812: `ic` went on calling lower units' orders unconfirmed

## Found by
A model testing from outside, on real processes, in one run of random faults. It has not been reproduced.

## How it showed
`ic` was wiped, restored and started on a read-only disk, and `d1` ran with its disk missing. 95 s after everything had healed, `ic` had the doubt `unconfirmed`
on five standing orders of `d1` and `d1-s1`. No other unit had it. The orders were listed as standing, so the error is on the safe side.

## Cause
This is from reading `sync/hearsay.rs`, and no trace has confirmed it. A unit asks once about a copy that came as hearsay, unless a neighbour waits for the answer.
It asks afresh only after a comparison with its upstream. But a question about a lower unit's order goes down, and `ic` has no upstream.
So if the question dies with a restart of the division, or the division lacks the order just then, no one asks again.

## Best design
Ask afresh about a side's orders whenever that side has given all that it has, in a new session or after a new comparison. That costs one question for each stream
in doubt, and nothing where there is no hearsay. A test would give an empty `ic` an order as hearsay from a division that has just restarted, and restart that
division again before it answers.

## Why it is open
There is no test that fails yet, and the change alters what is sent after restarts, so the pinned scenarios must all be run again.
