Status: fixed

# 2311: With `ic` dead, its single resource's message was never `received`

## Found by
A model that tested real processes from outside.

## How it showed
The deputy listed the message. 65 s later both it and the sender still said `received: false`.

## Cause
Since bug 2031 such a message is addressed to the hosted crew, so that crew-mates get it. Only that crew's receipt counted, and it had died with `ic`.

## Fix
The host of a message's unit gives a receipt too, and either counts. Either post is the host of what `ic` hosts.

## What failed
Nothing.

## Cost
One more id in such a message's receipts.

## Test
`single_resources::the_deputy_receives_the_message_of_a_dead_posts_single_resource`, on real processes, failed without the fix.
