Status: open

# 6213: The posts' deeds stay stale after a revocation voids a crew that has gone home

## Found by
A model that tested the fix of [6208](6208-post-revoke-voids-history-that-has-yet-to-come.md) on real processes, in 2 runs of 2. That fix brought it. It stays, as it keeps a revocation from voiding honest history.

## How it shows
`ic` adds 130 crews, and the deputy retires them as gone. `ic` is replaced, and revoked with one addition void. Both posts' deeds are then `stale`, with no one unheard, so a later `post revoke` needs `--stale`.

## Cause
By reading, `lacks_history` waits for each unit on a list of the gone to be placed, and one whose addition is void never is. Radios have an exception for that, and units have none.

## Fix
None has been tried.

## Test
None.
