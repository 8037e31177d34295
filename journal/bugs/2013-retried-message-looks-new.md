Status: fixed

# 2013: A repeated message had the age 0

## Found by
A model that tested real processes from outside: the outside case `rests/retried_message_looks_new`.

## How it showed
A message was repeated with its key after 20 s and a restart. The reply had `age_ms: 0`.

## Cause
A repeat was given the saved first reply, with its age and its receipt. It needed no restart.

## Fix
The message is read again.

## Cost
None.

## Test
`roll_calls::lasting::a_repeated_message_has_its_true_age_and_receipt` failed without the fix.
