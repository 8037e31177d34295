Status: fixed

# 2348: A command that is signed for two targets is counted twice

## Found by
`hostile_wire::nothing_that_a_captured_relay_says_brings_a_node_down`, once a change had drawn its losses afresh.

## How it showed
A radio's check of its own invariants failed: one id of a captured crew stood for two targets.

## Cause
The greater header takes the place of the other, but the standing commands are filed by target, and the old entry stayed in them and in the digests.

## Fix
A join that changes the target removes the old entry.

## What failed
Nothing else was tried.

## Cost
None.

## Test
`one_id_that_is_signed_for_two_targets_is_counted_once`, which was written with the fix. The draw that found the bug failed without it, and passed with it.
