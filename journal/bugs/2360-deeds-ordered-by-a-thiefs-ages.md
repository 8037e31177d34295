Status: partly fixed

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

## What is left
A post that did not see a deed come, as it has started since or has no deputy, still goes by the age that the deed is said to have. A thief who changes the program can then have a deed listed among the earlier ones.

## What failed
To ask about every such deed would have a person rule on each order of the incident, during a theft. A division could bound the ages of what comes straight from a post, but a summary overtakes changes to other divisions,
so an honest one could then look too young. Neither was built.

## Cost
Each of two posts keeps about 60 B for each deed of the last day, by count. Behind a long run of enrolments, the other post's `targets_age_ms` grows until they have crossed.

## Test
`a_thiefs_order_that_is_said_to_be_old_does_not_pass_for_earlier_than_the_last_honest_one`, in `new_relays::posts`, failed without the fix. `enrolments_that_are_slow_to_cross_do_not_seem_younger_than_they_are` has a link of 20 kbps, and was not run without it.
`open_a_post_that_was_off_does_not_trust_the_age_of_a_thiefs_order` shows what is left.
