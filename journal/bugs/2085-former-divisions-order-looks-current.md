Status: fixed

# 2085: A former division's evacuation of a team by name looked current

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
After the team's move, its phones had two equally red cards with opposite routes. The team's own page dropped the old order with no word.

## Cause
The page looked only at the order's target, which was still in the chain.

## Fix
`formerUnit` in `chain.js` also asks whether the issuer is still above the node, with both posts counting. A unit's page uses the same function, and keeps such an evacuation in amber until it is dismissed.

## Cost
None. A unit's node no longer lists the order, so until [2437](2437-former-evacuation-only-in-open-tab.md) only a tab that was open before the move had the amber banner.

## Test
In `crates/console/tests/moves.test.js`: "the old division's evacuation of a moved team by name is marked as the former unit's". It failed on the released build. It also checks that the deputy's order stays red.
