Status: fixed

# 2826: An order that named a void radio stays partial on the other post

## Found by
A model that tested the fix of [2820](2820-voided-radio-takes-its-name-out-of-an-order.md) on real processes. The build before that fix has it too.

## How it showed
The order reached the true radio. On the post that had not given it, the roll call was still `partial` 100 s later, and its target was the void radio's code. That happened in 3 of 3 runs.

## Cause
By reading, `views/sight.rs` waits for an enrolment that never comes.

## Fix
[Void records stay](../void-records.md). A void enrolment goes wherever an order that names it does, so the wait ends and the target has its name.

## Test
`a_node_that_never_held_a_void_enrolment_names_its_radio_in_an_order`, in `crates/suites/tests/trust/new_relays/voided.rs`, failed without the fix.
