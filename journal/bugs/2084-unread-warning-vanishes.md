Status: fixed

# 2084: Show made a warning vanish from a phone

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
After five more messages, Show on a warning removed it for good. The holder's own unconfirmed message went the same way.

## Cause
Past the fifth, a message was drawn only while it was unread, and Show marks it as read.

## Fix
Every message of the last day is drawn. The holder's own come first while someone lacks them. Those past the latest five are at the end of the page, so that they push no control away.

## What failed, or was set aside
Keeping a message on show for a while after Show would still lose it at a reload.

## Cost
The page is longer.

## Test
In `crates/console/tests/messages.test.js`: "Show goes to a warning that five later messages have followed"; "one's own unconfirmed messages stay on top, and each is followed until all have it". Each failed on the released build.
