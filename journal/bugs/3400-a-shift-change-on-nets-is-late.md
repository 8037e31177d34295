Status: open

# 3400: After a shift change on nets, some replies can stay stale for over a minute

## Found by
A run of `2x4x5x10` with a deputy on nets, in which a team of 50 is added, a team and a crew are moved, a relay is replaced and a team is retired, within 35 s.

## How it showed
Each of seeds 9101 to 9103 missed a deadline of `converged`, `caught_up` or both. Evacuations were applied in 1.3 s and confirmed in 3.0 s, at the 99th percentile.
In seed 9103 the added team's radios were still `stale` after 60 s, and `ic` had not released all the retired radios at the check. The checker marked those as only late.

## Cause
[A trace](../net-lists.md) showed three causes. An added crew searched its roster for 30 s, and then its radios did. Each unit that left the division began those searches again. And a retired radio said that it had saved its retirement only after its next routine save.

## Fix
Those three are mended. On `99eb7760`, seeds 9101 and 9103 keep every promise. In 9102, 33 replies of the added team are still stale after 60 s.

What is left is mostly bytes, and the order of the tiers. The team's 50 enrolments take 4.5 kB, which is two transfers on the team's net and then two on each crew's. Signing them as one batch would save about 3 kB on each, and was not built.

## Test
What is left shares the expected failures of [1550](1550-nets-that-do-not-recover.md) and [3342](3342-new-relay-has-little-slack.md), as each step of catching up costs a round of the net. Its own run takes over a minute, and rests on the draw. `net_catching_up` has one for the retired radio.
