Status: fixed

# 1721: An emptied relay never shows a message

## Found by
[The outside check](../outside-check-release.md#the-repeat), on real processes.

## How it showed
A team restarted on an empty disk, and never listed a message that its device sent 2 s later. In a later run, an emptied division never listed one from an added crew.

## Cause
A relay shows a message if its sender or its unit is below, and otherwise only passes it on. It decided that once, on arrival. An emptied relay can get a message before the card or the change to the tree that puts the sender below it.
It then held the message, so no comparison brought it again. The outside runs show only that the message was missing, and the tests show that this cause has that effect.

## Fix
The relay decides again every second while the message is open. A message enters the log only once it is shown, as a reader's cursor would otherwise have passed it.

## Test
`messages::an_emptied_relay_shows_a_message_that_came_before_it_knew_of_the_sender`, which failed without the fix. The test after it has the added crew, and was run only with the fix.
