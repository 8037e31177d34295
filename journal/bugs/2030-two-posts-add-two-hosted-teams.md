Status: fixed

# 2030: Single resources of two posts did not see each other's maydays

## Found by
A model testing from outside, on real processes: the outside case `moves/single_resources_of_two_posts_miss_each_others_maydays`.

## How it showed
Each post enrolled a dozer for one division while they were apart. Neither dozer ever listed the other's mayday. It also happened with no cut, when the first enrolment overtook its additions.

## Cause
Each post added a hosted team and crew under ids from its own half, and maydays go by team.

## Fix
A hosted unit's id follows from its parent's (`free_hosted_id`). Two posts then sign the same addition, and the tree takes both as one unit. Their radios' ids still come from separate shares.

## What failed
To merge the two afterwards would need a move that no person has asked for, and a radio that is off would hold it up. So two hosted teams that an earlier release added stay two. Reassigning those radios to the unit puts them in one crew.

## Cost
Such an id may be in the other post's half. If that post gives it out unseen at the same time, they clash. The chance is one in 262,144 for each such pair of additions.

## Test
`units::hosted::single_resources_that_two_posts_enrol_while_apart_see_each_others_maydays` failed without the fix. The case is right.
