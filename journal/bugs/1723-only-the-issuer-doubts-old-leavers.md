Status: fixed

# 1723: An emptied issuer alone doubts radios that had long left

## Found by
[Seed 29](1723-29.toml) of the search for bug 1722, and none of the other 39.

## How it showed
`ic` gave a crew a notice 0.2 s after it started on an empty disk. Three radios had left that crew 94 to 133 s before. A quiet minute later, `ic` still had them as `maybe_left`, and no other node named them.
The three true targets were confirmed everywhere.

## Cause
Two kinds of doubt lived on one node alone. An emptied issuer kept its possible targets in memory. And at each read a post or an issuer weighed every stay again, by whatever times it still had,
so a restart made it doubt those whom it had ruled out.

## Fix
Possible targets are now two rungs, `POSSIBLE` and `RULED_OUT`, which are saved and replicated. The second weighing is deleted. A stay is weighed once, when the card or the order is news, and any doubt goes on `MAYBE` then.
A roll call's names now follow from the records alone.

## What failed
Putting possible targets on `MAYBE` was weighed again. Every radio that had ever left the target would stay in doubt for good, and no wait on such an order could succeed.

## Cost
An order that is given on an old or empty disk sends the ids of those who had left its target, twice. An order to everyone sends none.

## Test
`roll_calls::lasting::a_restart_gives_a_post_no_doubt_of_its_own` and `an_emptied_issuers_doubt_outlasts_its_restart_and_is_the_same_below` failed without the fix.
