Status: fixed

# 1704: A moved unit dropped out of the list of units

## Found by
`season::every_promise_holds_through_a_shift_change`.

## How it showed
A crew's list of units lacked a crew of another team, which had been moved under an added team.

## Cause
By reading, the move had come before that team's addition. The list had only the units whose whole chain is known.

## Fix
Such a unit is listed under its last known parent, and the list is `stale`.

## Test
That scenario, which failed before and passes now. Other changes came between the two runs and may have redrawn it, so that is weak proof. There is no test of its own.
