Status: fixed

# 333: A lost 911 is raised again without its words

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A call with remarks was sent again without them, and the radio then lost its disk. Command got a mayday with no remarks. The fix of 321 was incomplete.

## Cause
The repeat was raised in place of the first alert.

## Fix
The call is raised with the words that were confirmed, at the repeat's point if that has one.

## What failed
Raising both would double the call.

## Cost
None was found.

## Test
`test_a_lost_mayday_keeps_the_words_that_its_repeat_lacks` in `interop/test_tak_memory.py`.
