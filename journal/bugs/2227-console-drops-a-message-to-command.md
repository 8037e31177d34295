Status: fixed

# 2227: Crews' own talk pushed an unread message to command off the console

## Found by
A model testing from outside, with the outside case `console_drops_an_unread_message_to_command`.

## How it showed
After 200 messages within crews, one to `ic` was in neither the strip nor Reports.

## Cause
The page read and kept the last 200 messages, whomever they were to.

## Fix
`message-log.js` keeps the whole last day. It reads the newest page first, and then goes back ten pages a second until it meets the log's start or a page that is over a day old. Reports always has those to or from the unit, and the rest 200 at a time. In the strip, overheard talk comes after all else.

An unread grave report that 200 others had followed was lost in the same way at a reload. The tab now keeps those, without their ages.

## What failed, or was set aside
Exempting unread messages from the cut would mend an open page, but not one that is opened or reloaded later.
The first version of the log showed no new message while a receipt could not be read. It now shows what it has whatever fails.

## Cost
After a restart no message has an age, so a new page reads the whole log in the background. It keeps the last 200 undated ones to its unit, and 200 others.

## Test
In `crates/console/tests/messages.test.js`: "crews' own talk hides no message to command, even on a page that is opened later". It failed on the released build.
The two tests after it failed before the grave reports and the first version were mended.
