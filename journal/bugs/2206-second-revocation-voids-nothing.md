Status: fixed

# 2206: A second `post revoke` said that it had voided what stayed valid

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
A deed that the first run had kept was listed as void by the second, and still counted.

## Cause
Any list keeps a signature, so that nodes agree whichever comes first. The verb did not know that one had.

## Fix
A deed says whether it is `kept`, and the verb refuses to void such a one.

## Cost
None.

## Test
A new refusal in the story of the stolen `ic` in `season/stolen_post.rs`. It was not run without the fix.
