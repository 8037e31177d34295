Status: fixed

# 2073: A target without `--and` became the order's words

## Found by
A model testing from outside, on real processes, with the outside case `rests/second_name_becomes_the_text`.

## How it showed
`order evacuate A --and B C --wait` exited 0, and C had no order.

## Cause
An order's words need no quotes.

## Fix
The verb asks the node whether they are names. It refuses if all are, if a bare name stands beside quoted words, or if unquoted words begin with one. The error gives the form for each meaning. If the node can't say, the order goes.

## What failed
The first fix looked at the first word only after `--and`, so that `A B leads` could be given. A second tester's `order evacuate A B Leave now --wait` then exited 0 without B.

## Cost
A local call for each of the first few unquoted words. A name that the called node has never heard still passes for words.

## Test
`a_name_that_may_be_one_more_target_is_not_taken_for_an_orders_words`, which was written with the fix. The case fails without the fix, and is right with it.
