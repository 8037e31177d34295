Status: fixed

# 2800: The checker overflows when it asks what a node can ever know

## Found by
CI, in `net_movers`.

## How it showed
The checker panicked with an overflow, and gave no verdict.

## Cause
`Truth::has_news` added a fault's lag to the time of the newest news. Asked about the end of time, it added that to the largest time that there is.

## Fix
The sum saturates.

## What failed
Nothing else was tried.

## Cost
None.

## Test
The tests of `crates/sim/tests/net_movers.rs` panicked without the fix. There is no smaller test.
