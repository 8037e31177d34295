Status: fixed

# 1761: The simulator's count of a node's air bytes could fall

## Found by
One of the 200 swarm seeds from 1749001 stopped a build with overflow checks, at `23072b60`, as the meter took a node's first total from its last.

## Cause
A link's bytes count towards the end that dials. When a ring changes, that may become the other end, and all the bytes so far went with it.
Our first guess, that a link's bytes go when it is taken away, was wrong: those are kept.

We found this by reading the code, as the one way in which a total can fall. None of the 200 seeds overflows at `d1b75ae5`, so no seed confirms it.

## Fix
The bytes so far stay with the former end (`crates/sim/src/air.rs`).

## Test
`air::tests::bytes_stay_with_the_end_that_dialled_when_they_were_sent`, which failed without the fix.
