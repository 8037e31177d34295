Status: open

# 1723: An emptied issuer alone doubts radios that had long left

## Found by
[Seed 29](1723-29.toml) of the search for bug 1722, and none of the other 39.

## How it showed
`ic` gave a crew a notice 0.2 s after it started on an empty disk. Three radios had left that crew 94 to 133 s before. A quiet minute later, `ic` still had them as `maybe_left`, and no other node named them.
The three true targets were confirmed everywhere.

## Cause
Not traced. The crew, its team and its division had each lost their disks since the moves, so `ic` may never have learned when those were made.
A post keeps such a doubt to itself. The checker allows for that only if the post restarted after the order, or the radio has moved again.

## Test
None.
