Status: fixed

# 2053: Word of a theft after a replacement spared the thief

## Found by
A model testing from outside, on real processes, with the outside case `limits/late_word_of_a_theft_spares_the_thief`.

## How it showed
A relay was thought burnt, and was replaced. When it turned out to be stolen, `--stolen` succeeded. The thief then cleared a mayday and gave an order, and `ic` believed both.

## Cause
`--stolen` distrusted the present key and its rivals. By then the present key was the honest spare's.

## Fix
It distrusts every key that the unit has had, and that no post has distrusted yet. We did not add an option to name the relay: a commander who picks the wrong one would be told that all is well.

A key that is distrusted already gets no second list. An empty one that came before the first would void its honest signatures for a while.

## Cost
Each earlier relay costs one more list, of 12 B for each signature that the post holds of the unit. Sorting the signatures by key would save that, but the post would have to verify each under each key, and take no order meanwhile.
An order of a truly burnt relay that had not reached the post is now an alarm, like a thief's. The post can't tell those apart.

## Test
In `new_relays::any_key`, `a_theft_that_is_learned_after_a_replacement_voids_what_the_thief_signs_and_no_more` failed without the fix. The case is right.
