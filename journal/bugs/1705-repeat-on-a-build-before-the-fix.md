Status: fixed

# 1705: Bug 1702 seemed to outlive its fix

## Found by
[The field check](../outside-check-field.md), as its find G.

## How it showed
On `0e7f8641`, a team moved to another division and back, and `ic` still called its roll calls `behind` two quiet minutes later.

## Cause
It is [1702](1702-late-copies-for-good.md). That build is six commits older than the fix, `5e22617d`. We found no second cause.

## Fix
No further change was needed.

## Test
Bug 1702 has a simulated test. To try the fix on real processes, we built `d1b75ae5` as it is, and again with only that fix taken out.

Each run was one storm of the plan `links-tree`, with scripted changes in place of the random ones. A team gave a notice and moved to the other division.
After 15 s it gave another, and gained a new crew and a moved one. After 20 s more it gave a third, and moved back.

| runs | failed without the fix | failed with it |
| --- | --- | --- |
| Seed 1 once and seed 2 three times, one build after the other | 1 of 4 | 0 of 4 |
| Seed 2, both builds at once | 9 of 10 | 0 of 10 |

Every failure was this one. A seed does not fix the timing of real processes, so one passing run proves little.
