Status: fixed

# 2701: With a post off, a moved crew's newcomer missed a cut-off issuer's evacuation

## Found by
A model that tested the fix of [2409](2409-evacuation-misses-a-moved-newcomer.md) on real processes, in two ways and in 3 of 3 runs each.

## How it showed
`d1` was cut off and evacuated itself. One of its crews had a newcomer, and was then moved to `d2`. If `ic` was off at the heal, every roll call was whole without the newcomer, which never got the order.
If the deputy had enrolled it and was off, the same held until the deputy was back.

## Cause
The crew's word ended the wait by any path, but only the posts weighed its radios. A post that restarted and found that word took them all as weighed.
A post that left a radio to the other never weighed it again.

## Fix
The crew weighs its own radios before it answers (`sync/listed/gone_crews.rs`). Its word on a move already names those whom it took along, so that needs no times and outlasts its disk.

The posts still weigh a radio whose enrolment the crew got only after the move. One that is left to a post is weighed again until there is a verdict. A post records that it
enrolled a radio too late, on the rung `RULED_OUT`, so a restarted post weighs every enrolled radio that has no verdict.

## Cost
A few bytes of receipts for each radio that is enrolled in a gone crew while the order is held. A radio that joined between two moves of its crew can get the order needlessly.

## Test
`roll_calls::gone_crews::a_gone_crew_names_its_newcomer_though_the_post_that_enrolled_it_is_off` and `a_newcomer_that_only_a_dead_deputy_can_date_is_named_and_one_that_came_later_is_not`.
Neither was run without the fix. Both of the tester's cases failed before it on real processes, and passed in one run each after it.
