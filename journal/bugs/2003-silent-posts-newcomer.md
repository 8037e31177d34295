Status: fixed

# 2003: A silent post was not counted as a place where radios may be

## Found by
A model that tested real processes from outside: the outside case `tree/all_clear_past_a_silent_posts_newcomer`.

## How it showed
A cut-off `ic` enrolled its first single resource, which called mayday. After 86 s the deputy had a whole, empty list of maydays, and a roll call that was whole as of 14 s ago.

## Cause
Both went by the units that the deputy knew of. A post can add units and serve them itself.

## Fix
A post's list of the whole incident's maydays names the other post under `partial`, while that is silent or catching up. A roll call stays whole, as the deputy must be able to finish one while `ic` is dead. But unless it is only for crews, it is no younger than each post's last word.

A post has the other's watermark for that. Any other node takes the date of the incident's summary. For a post that is out of reach, it takes 75 s before it noticed, if that is earlier.

## What failed
A watermark that goes down the tree would be exact, and would add an item to every link for good. The summary already carries a date.

## Cost
Nothing on the air. The age grows for as long as either post is silent, and is null if this start has never heard one. A division has no date of the deputy's, so it counts that as heard until it notices the loss.

## Test
`roll_calls::on_the_ground::a_whole_roll_call_is_as_old_as_the_last_word_of_a_silent_post` and `a_silent_post_may_have_heard_a_mayday` failed without the fix. A test in `deputy.rs` had required the whole list, and now requires the silent post's name and nothing else.
