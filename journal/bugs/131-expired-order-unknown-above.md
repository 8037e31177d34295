Status: fixed

# 131: An order that expired before it reached a unit was unknown there for good

## Found by
A model testing from outside, on real processes.

## How it showed
While its team's relay was off, a crew evacuated itself with an expiry, and a firefighter answered `unable`. Two minutes after the relay was back, the team, the division and `ic` answered 404
for the roll call, and `ic`'s list of all commands was empty with no warning. `5f514d1` does the same.

## Cause
Comparisons covered a body only while it stood, or since [107](107-cancelled-order-unknown-above.md) once it was cancelled. Every read needs the body.

## Fix
Units compare the bodies of all ended commands, with the critical events and after the picture. An expired body goes with an age past its expiry, so it can't stand. One that expires while it waits among
orders still gives way to its header, and comes with the next comparison. Devices are sent nothing more.

## What failed
The fix of 107 had left these out, so that an emptied `ic` would not fetch an hour's bodies. That saving was a wrong answer.

## Cost
A unit that has missed expired commands fetches each whole, until their sweep. No format changed.

## Test
`ended_orders::units_get_an_order_that_expired_before_it_had_crossed_with_its_answers` failed without the fix.

The case on real processes is right too.
