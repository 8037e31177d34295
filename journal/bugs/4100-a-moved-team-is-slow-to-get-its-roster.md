Status: open

# 4100: On nets, a moved or added team takes minutes to get its division's other cards

## Found by
`scenarios/together.toml` with `shape = "2x40x5x10"`, on seed 1 of `3804d2d4`.

## How it showed
At the check, 160 s after a team had been moved, its five crews still lacked some of the new division's capabilities. One crew of the added team was still comparing them.
Their rosters said that they were stale, and no order or mayday waits for those cards. The run at full size did not show it.

## Cause
That run was not traced. [A like one](../together.md#a-moved-team) was: a batch of cards goes only to the crews that are level just then, so the same cards crossed the team's net about twice.

## Fix
[A patch](../net-shared-batches.patch) lets a crew that is not level share any batch that goes. Its gain has not been measured, so it has not landed.

## Test
None. It needs a division of 2,000 cards, and two smaller tests that I wrote did not show it.
