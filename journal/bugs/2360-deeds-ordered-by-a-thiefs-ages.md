Status: fixed

# 2360: `post revoke --after` trusted a thief's ages, and an allowance of 30 s

## Found by
Reading, as the rest of [1263](1263-deeds-in-a-false-order.md). The first half was then shown in the simulator.

## How it showed
A thief's order that claimed an age of eight minutes was listed as surely before the last honest one, so `--after` would have kept it.
By reading, honest enrolments that take over 30 s to cross between the posts would be listed as younger than they are, so `--after` could void them. At the default rate of that link, 1,200 at once did not show it.

## Cause
The least age of an order or a change to the tree came from its sender. The greatest age of an amendment assumed that it crosses within 30 s.

## Fix
Each post notes when every deed of the other comes (`sync/thefts/arrivals.rs`), and that alone is its least age. An amendment is no older than the other post's last watermark, which now waits for the amendments and changes that are owed.
The allowance for amendments is gone. A thief can make its own deed look younger, which voids it.

A post may not have seen a deed come, as it has started since or has no deputy. Each deed now has `held_ms`, which is how long the post has surely had it, and `--after` keeps a deed unasked only if that proves it earlier.
It names the ones that are earlier only by their own date, and one `--earlier keep` settles all that the person has not voided. The packets are the same for an honest old order and a thief's that claims that age, so only a person can tell.
A deed that is dated after the last valid one is voided as before.

While there we found that a thief could sign an order under the id of an old one, and so get the time at which that one came. A second body for an id now counts as a new arrival.

## What failed
We first feared that to ask would have a person rule on each order, but one list and one option do. We did not use `--unsure` for that, as a script with `--unsure void` would then void every honest order.
A division could bound the ages of what comes straight from a post. But a summary overtakes changes to other divisions, so an honest one could then look too young. That was not built.

## Cost
Each of two posts keeps about 60 B for each deed of the last day, by count. Behind a long run of enrolments, the other post's `targets_age_ms` grows until they have crossed.

## Test
`a_thiefs_order_that_is_said_to_be_old_does_not_pass_for_earlier_than_the_last_honest_one`, in `new_relays::posts`, failed without the fix. `enrolments_that_are_slow_to_cross_do_not_seem_younger_than_they_are` has a link of 20 kbps, and was not run without it.
`a_post_that_was_off_does_not_trust_the_age_of_a_thiefs_order` was an expected failure, and `a_thiefs_order_under_the_id_of_an_old_one_does_not_get_its_age` was not run without its fix. The verb's ruling has a test in `verbs/posts.rs`.
