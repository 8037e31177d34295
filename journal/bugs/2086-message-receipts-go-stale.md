Status: fixed

# 2086: A message's receipt on the console did not say who lacked it

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
"Every radio has it" stayed after a newcomer was enrolled. With the relay dead, only the relay was named. With four waiting, the oldest was never checked again.

## Cause
Only the newest three undelivered messages were read again, and `pending` was shown only once `received` was true.

## Fix
All of a node's own messages take turns, longest unread first: each second, five that all have and five that some lack. A receipt names the relay and every radio that lacks it, and the crews in `partial`. If the node no longer holds the message, the card says that it can't tell.

## What failed, or was set aside
Reading again only when the `messages` revision rises was set aside, as a tester saw a revocation change a receipt and not that counter.

## Cost
Up to ten local reads a second, and no air. With 100 of its own messages of one sort, a receipt is up to 20 s old.

## Test
In `crates/console/tests/messages.test.js`: "a message that every radio had is again awaited from a newcomer"; "a receipt names the radios that lack a message, as well as their relay"; "one's own unconfirmed messages stay on top, and each is followed until all have it". Each failed on the released build.
