Status: fixed

# 2423: A radio's handset was never told that a thief had cancelled its evacuation

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
The node said that the order may still hold. The handset had only CANCELLED, also on a new connection.

## Cause
A radio's gateway learnt of an end from the inbox, and never read an ended order again.

## Fix
Every gateway renews the doubts of the ended orders that its node lists. One with a doubt goes to each new connection, however many have ended since. An order whose cancellation was a thief's may stand again in the book, as it does on a node that loses the cancellation with its disk.

## Cost
None.

## Test
`test_a_cancellation_that_was_a_thief_s_is_put_in_doubt` in `test_tak_thefts` failed before.
