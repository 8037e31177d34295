Status: fixed

# 2228: An answer that did not count was told `DELIVERED`

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
`UNABLE 4821; road is cut` in a crew's chat went only as a message, and the earlier ACCEPT stood.

## Cause
The refusal was dropped whenever the words could go as a message.

## Fix
Words that begin like an answer are refused aloud as well.

## Cost
None.

## Test
`test_tak_waiting_words` failed on the released build.
