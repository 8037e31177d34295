Status: fixed

# 2500: A cut-off issuer's evacuation can reach a radio that joined a unit after its move

## Found by
`roll_calls::every_order`, with the fix of [2409](2409-evacuation-misses-a-moved-newcomer.md). We don't know whether it is older than that fix.

## How it showed
While `d1` was cut off, `ic` moved a team or a crew to `d2`. Twenty seconds later a radio joined that crew, or a crew was added to that team. After the heal the newcomer was shown `d1`'s evacuation. Five orders of events, in three plots, had this. No plot had a false all-clear.

## Cause
`d1` heard of the move, then of the newcomer, and only then that the move was saved. It listed the newcomer in between, and had the order follow everyone whom it had listed.
It also took a crew that was added to a moved team to have left when it heard so.

## Fix
The issuer weighs each radio's arrival before it has the order follow, as the posts do (`sync/listed/gone_crews.rs`). It spares one that is proved to have come later.
It leaves an enrolled radio to a post in reach, unless it had that enrolment before the move was made. The crew has the order follow all whom it took along in any case.

## Cost
The issuer has listed such a radio by then, so the roll call names it as `left`. Each unit above the crews keeps the times of a day's enrolments in memory.

## Test
`roll_calls::every_order` no longer excuses these orders of events, which were an expected failure.
