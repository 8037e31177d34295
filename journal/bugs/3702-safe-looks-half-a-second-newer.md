Status: open

# 3702: A "safe" can look half a second newer than it is

## Found by
The swarm, with `--answers --routes --leaders`, in seed 370068. It was in no release.

## How it shows
`ic2` gave an order at 18.79 s and was paused soon after, on half-duplex links with long queues. A radio had it by 24.74 s, and said `safe` at 36.28 s. `ic2` dated that answer at 36.79 s.

## Cause
Not traced. The answer counted 18 s since the issue, where 17.49 s had passed. So the radio's latest bound on the issue was at least 0.5 s too early.

## Fix
None yet.

## Test
None. It showed in 1 of 100 seeds, and depends on the draw.
