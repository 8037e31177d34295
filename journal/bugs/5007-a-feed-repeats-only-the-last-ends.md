Status: open

# 5007: A TAK Server's user can keep a mayday or an outline that has ended

## Found by
Reading the feed.

## How it showed
A user who was away while over 32 orders or maydays ended keeps the older ones. One who connects while the feed is down gets no mayday.

## Cause
The feed repeats only the last 32 ends, and sends maydays under a type that a server does not keep. Older ends could be repeated in rotation.

## Test
None.
