Status: fixed

# 2225: A chat that had waited for its node passed for new

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
"South road is clear" was 75 s old, and came with an age of under a second.

## Cause
A node dates a message by when it saves it.

## Fix
After 30 s the gateway puts the wait at the start of the words. A retry that the node calls a different request means that an earlier try was saved.

## Cost
That takes 13 or more of the 200 bytes. `age_ms` still counts from the save.

## Test
`test_tak_waiting_words` failed on the released build.
