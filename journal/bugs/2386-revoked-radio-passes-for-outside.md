Status: fixed

# 2386: A radio that lacks a cancellation passes for outside once it is revoked

## Found by
Swarm seeds 2380079 and 2380554, with areas, messages and every change to the tree, at `10142a9f`.

## How it showed
A radio had said that it was outside an area. The order was cancelled, so the radio was `pending`. It was revoked, and the roll call then had it as `outside`, and not as `released`.

## Cause
As a post releases a radio, it makes that radio's word of being outside hold for good, if it holds then. It did not ask whether a cancellation had already ended that word.

## Fix
It leaves out cancelled orders.

## Cost
None.

## Test
`audiences::an_outsider_that_is_revoked_while_it_lacks_the_cancellation_is_released` fails without the fix. Both seeds pass.
