Status: fixed

# 3320: The deputy leaves a handset's mayday at its first point

## Found by
A model that had not written the code, [on real processes](../outside-check-void-records-and-fixes.md).

## How it showed
A mayday named a source, as every TAK emergency does, and its caller went 4 km. `ic` followed. The deputy kept the point of the call, with its true age, until `ic` was switched off. `431e3c65` follows the radio on both posts.

## Cause
The deputy learns where radios are from the telemetry that divisions send straight to it. A [source's position](../fixes.md) is in no track, and went only up and down the tree. No test of it had a deputy.

## Fix
It goes to the deputy wherever telemetry does.

## Test
`the_deputy_follows_the_handset_too`, with the link between the posts up and cut. It failed without the fix.
