Status: fixed

# 3323: The phone drops a waiting mayday when its token is refused

## Found by
A model that had not written the code, [on real processes](../outside-check-void-records-and-fixes.md).

## How it showed
A mayday waited, and then the radio refused the page's token, as a spare radio would. The page said so, and offered to sign in again. After that it showed neither the mayday nor a warning. A proxy's error in JSON dropped a mayday too.

## Cause
The page [listed the refusals that pass](3018-phone-gives-up-a-mayday.md), and took any other as final. It kept the reason only in memory.

## Fix
It lists the refusals that are final, and tries again after any other.

## Test
The last two tests of `unsent.test.js`. Both failed without the fix.
