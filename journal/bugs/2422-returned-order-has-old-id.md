Status: fixed

# 2422: An evacuation that bound a unit again reached a handset under its old id

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
A team left its division and came back while its handset was away. The EVACUATE had the `messageId` of the first, so an app that keeps one chat of each id had `NO LONGER FOR THIS UNIT` as its last word. A second leaving had the first one's id too.

## Cause
Only a connection that had seen the end knew that the order had come back.

## Fix
The book has a number for each order's spell, which is on disk and in every chat's subject. It is drawn anew when the order stands again, when its end changes, and when a reassignment's `unmoved` or the mark of a former unit changes. A connection sends an order whenever its subject is new.

## What failed, or was set aside
A count of spells would repeat after a restore of the gateway's folder, so the number is random. The first spell has none, so that a gateway that has lost its memory doubles no chat.

## Cost
None.

## Test
`test_each_leaving_and_return_is_a_new_chat_to_a_handset_that_was_away` in `test_tak_former_units` had 2 ids for 4 chats before.
