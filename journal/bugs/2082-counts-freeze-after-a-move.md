Status: fixed

# 2082: A division's counts froze when a team was moved away

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
The tree went on saying that no one was missing, also after a reload.

## Cause
The page read a summary for each unit that had ever been unfolded, and kept that set through a reload. The node refused the unit that had left, and one refusal failed the whole read.

## Fix
Units that the picture lacks are not asked for, and a refusal of any unit but the node's own loses only that row. The list of orders for a chosen unit had the same fault, and has the same fix. While the read fails, the tree shows `?` in place of 0 missing.

## What failed, or was set aside
Going by the picture alone would not do: it may be 5 s old, and a name that two units share is refused too.

## Cost
None.

## Test
In `crates/console/tests/moves.test.js`: "a division's counts go on when a team that is on show is moved away"; "counts that can't be read again do not say that no one is missing". Each failed on the released build.
