Status: fixed

# 324: With 2,000 maydays open, a cleared one is never cancelled

## Found by
A model testing from outside, on real processes. It repeated, and its control passed.

## How it showed
One stuck button raised 2,010 maydays. A team-mate's was cleared, and no cancel went out.

## Cause
The gateway cut its open maydays to 2,000, and those that the list lacked went first.

## Fix
It keeps all that the node lists, which it had to read whole anyway. In the tester's case all 2,011 are sent, and so is the cancel.

## What failed
Cutting after the ends were found would still hide open maydays.

## Cost
The gateway's memory follows the node's open maydays, which have a limit for each device ([K18](K18-open-maydays-unbounded.md)).

## Test
`no_number_of_open_maydays_hides_one_or_its_clearing` in `crates/tak`.
