Status: fixed

# 2286: The reply to a direct move gave a code for the parent

## Found by
A model testing the console, on real processes.

## How it showed
A crew that was moved directly under d1 was said to be under `ns159020`.

## Cause
The reply named the new hosted team by the tree from before the move, which lacks it.

## Fix
It names that team's host, by the new tree.

## Cost
None.

## Test
`the_reply_to_a_first_direct_move_names_the_host`, which was written with the fix.
