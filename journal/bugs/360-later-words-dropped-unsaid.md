Status: fixed

# 360: An emergency's later words are dropped, and the handset is not told

## Found by
A model testing from outside, on real processes. It repeated, and its control passed.

## How it showed
An alert had eight open maydays, and its ninth wording was refused in chat. A tenth within the minute, `NOW TRAPPED`, was neither carried nor refused.

## Cause
A refusal is said once a minute for each subject, and the subject was the alert, whatever its words.

## Fix
The subject has the words and the place too.

## What failed
Nothing.

## Cost
A beacon whose words always change gets up to 32 refusals a minute, and then one chat which says that only what was confirmed has been passed on.

## Test
`test_each_wording_beyond_the_limit_is_refused_in_chat` in `interop/test_tak_calls.py` failed before the fix.
