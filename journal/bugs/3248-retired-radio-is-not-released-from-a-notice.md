Status: open

# 3248: A retired radio is not yet released from an area's notice at the check

## Found by
Swarm seed 240000123, with `--audiences --extras`, at `d735505a`. [Its scenario](3248-240000123.toml) is late in the same way at `431e3c65`.

## How it showed
At the check, the roll call on `ic` of a notice to an area had not released `d2-s1-c3-u2`, which was retired. The checker counts that as late. No link was bad.

## Cause
It has not been traced, and may be the checker's.

## Test
None.
