Status: partly fixed

# 337: The gateway never cancels an alert on a node of the release before

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
On a node of `5f514d1`, a mayday that a unit had cleared kept sounding on the handset. It came with the fix of 321.

## Cause
That node refuses `GET /v1/maydays?id=`, and the gateway passed over the refusal.

## Fix
On such a node the gateway goes by other proofs: the node lists the clearing or its notice, or the mayday has left a whole list within one start of its own radio or of `ic`.
With none of those, the handset is told that the mayday is no longer followed, and the gateway's own call is raised again.

## What failed
Taking every mayday that leaves the list for cleared would bring back 308 and 321.

## Cost
On such a node, another device's alert stops with a chat but no cancel, unless the node is `ic` or holds the notice.

## Test
`EarlierReleaseTest` in `interop/test_tak_swaps.py`, with a real node behind a front that refuses `id`.

## What is left
A model that tested this from outside was told "mayday is cleared" through a replacement radio on a `5f514d1` node, though it was open. `fate_by_signs` compares call signs, and not
radios. No fix has been tried, and it has no test.
