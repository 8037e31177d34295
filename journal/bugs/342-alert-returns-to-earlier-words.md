Status: fixed

# 342: An alert that goes back to earlier words or an earlier place is dropped as a repeat

## Found by
A model testing from outside, on real processes. It repeated, and its control passed.

## How it showed
A handset called with `TRAPPED`, then `Reached the safety zone`, then `TRAPPED` again. Command's newest word stayed the safety zone. A second caller who walked back was drawn 1.1 km off.

## Cause
An alert was a repeat if any of its open maydays had its words and place.

## Fix
It is a repeat only of the newest.

## What failed
Nothing.

## Cost
A beacon that alternates between two texts now uses up its eight maydays, and is then told so.

## Test
`test_words_that_go_back_to_earlier_ones_are_new` in `interop/test_tak_calls.py` and `test_a_second_caller_who_goes_back_is_drawn_there_again` in `interop/test_tak_callers.py` failed before the fix.
