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
The first fix left three ways, which a model found from outside. An alert with no remarks counted as a repeat of any mayday with some. Now it does only if that is the alert's only one, whose words are the call itself.
The newest was the first in the node's list, which is in no true order once the node can't date its maydays. The gateway now goes by the order in which it raised them, and raises the call if it can't tell.
Words that were lost with the radio's disk were raised again after newer ones. The newest words are now raised again after them.

## Cost
A beacon that alternates between two texts now uses up its eight maydays, and is then told so.

Raising lost words again costs one more mayday if there are newer ones, and the lost words are the newest for the moment between the two.

## Test
`test_words_that_go_back_to_earlier_ones_are_new` in `interop/test_tak_calls.py` and `test_a_second_caller_who_goes_back_is_drawn_there_again` in `interop/test_tak_callers.py` failed before the fix.

So did `test_an_alert_with_no_remarks_is_new_after_one_with_some`, `test_earlier_words_are_new_though_the_radio_cannot_date_its_maydays` and `test_words_that_were_lost_do_not_end_up_as_the_newest` in the first of those files, before the second fix.
