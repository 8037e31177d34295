Status: open

# 3400: After a shift change on nets, some replies can stay stale for over a minute

## Found by
A run of `2x4x5x10` with a deputy on nets, in which a team of 50 is added, a team and a crew are moved, a relay is replaced and a team is retired, within 35 s.

## How it showed
Each of seeds 9101 to 9103 missed a deadline of `converged`, `caught_up` or both. Evacuations were applied in 1.3 s and confirmed in 3.0 s, at the 99th percentile.
In seed 9103 the added team's radios were still `stale` after 60 s, and `ic` had not released all the retired radios at the check. The checker marked those as only late.

## Cause
It was not traced. A smaller case, one added crew, takes about 50 s to be level. Much of that goes to opening its sessions, while the standby calls the same radios.

## Test
None. A run takes over a minute, and its failure rests on the draw.
