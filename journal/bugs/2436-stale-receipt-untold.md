Status: fixed

# 2436: A message whose receipt was stale and named no one got no word in TAK

## Found by
A model that read the code, as a lead of the outside cases in `connectors`.

## How it showed
The sender would get neither DELIVERED nor NOT YET RECEIVED.

## Cause
The warning was made only of the names that were missing.

## Fix
After 30 s any message that is not known to be delivered has the warning.

## What failed, or was set aside
Of the other leads on the gateway there, the last 100 messages are [2428](2428-talk-hides-message-in-tak.md). A refused answer in a unit's chat is told aloud already, and the feed already names every target of a list.

## Cost
None.

## Test
`a_stale_receipt_that_names_no_one_is_not_passed_over` in the gateway's `chat.rs`.
