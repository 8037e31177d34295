Status: fixed

# 337: The gateway never cancels an alert on a node of the release before

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
On a node of `5f514d1`, a mayday that a unit had cleared kept sounding on the handset. It came with the fix of 321.

## Cause
That node refuses `GET /v1/maydays?id=`, and the gateway passed over the refusal.

## Fix
On such a node the gateway goes by other proofs: the node lists the clearing or its notice, or the mayday has left a whole list within one start of `ic` or of the radio that raised it. One that was listed as `revoked` is not this radio's.
With none of those, the handset is told that the mayday is no longer followed, and the gateway's own call is raised again.

## What failed
Taking every mayday that leaves the list for cleared would bring back 308 and 321.

The first fix knew its own radio by the call sign. A model that tested it from outside was told "mayday is cleared" through a replacement radio, while the old radio's was open.
The second knew it by the start in the mayday's id. Another model restarted the node and cleared the mayday there, and the gateway raised it again.

## Cost
On such a node, another device's alert stops with a chat but no cancel, unless the node is `ic` or holds the notice.

## Test
`EarlierReleaseTest` in `interop/test_tak_swaps.py`, with a real node behind a front that refuses `id`.
`test_a_replaced_radio_s_mayday_that_leaves_the_list_is_not_called_cleared` was told "cleared" with the first fix.
`test_a_mayday_of_an_earlier_start_that_its_radio_clears_is_cancelled` covers the second.
