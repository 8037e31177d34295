Status: fixed

# 812: `ic` went on calling lower units' orders unconfirmed

## Found by
A model testing from outside, on real processes, in one run of random faults.

## How it showed
`ic` was wiped, restored and started on a read-only disk, and `d1` ran with its disk missing. 95 s after everything had healed, `ic` had the doubt `unconfirmed`
on five standing orders of `d1` and `d1-s1`. No other unit had it. The orders were listed as standing, so the error is on the safe side.

## Cause
A unit asked once about a copy that came as hearsay, and afresh only after a comparison with its upstream. But a question about a lower unit's order goes down, and `ic` has no upstream.
So if no one could say just then, or the question died in a relay, `ic` never asked again.

## Fix
A question that goes down is asked again every 20 s while the doubt lasts. That costs one question for each stream in doubt.

## What failed
The first design was to ask whenever a side had given all that it has. It was not built, as an issuer two tiers down can return with no change to `ic`'s own links.

## Test
`ended_orders::doubts::the_units_above_an_issuer_end_their_doubt_when_it_returns`. Without the fix, `ic` alone kept the doubt, as in the outside run.
