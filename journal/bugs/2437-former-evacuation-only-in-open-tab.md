Status: fixed

# 2437: A former division's evacuation showed only in a tab that was open before the move

## Found by
A model, as what the fix of [2085](2085-former-divisions-order-looks-current.md) had left.

## How it showed
A page that was opened on a moved team had no word of an evacuation of the ground that it may still be on.

## Cause
The node holds the order but does not list it, so only a tab's own memory had it.

## Fix
`GET /v1/tallies` has them as `former`, by the parents that the unit has ever had. A tab remembers which have been dismissed.

## What failed, or was set aside
Storage that outlasts a tab would still miss another machine. A TAK gateway that first starts after the move does not read `former`, so it says nothing of such an order.

## Cost
One more field. Each new tab shows the banner again.

## Test
The new line of "the old division's evacuation of a moved team by name is marked as the former unit's" in `moves.test.js` failed before.
