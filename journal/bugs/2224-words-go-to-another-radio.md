Status: fixed

# 2224: A gateway that was pointed at another radio spoke for it

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
It marked that radio off shift, and sent a message in its name.

## Cause
The handover dropped only answers.

## Fix
It drops messages and shifts too, and says so.

## Cost
None.

## Test
`test_tak_waiting_words` failed on the released build.
