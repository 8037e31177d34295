Status: fixed

# 2244: A dead guest's last message does not reach command

## Found by
A model that tested real processes from outside.

## How it showed
A cut-off crew of another team heard a lone radio, which then died. When that team came back by another way, or after a restart, `ic` got the radio's critical event and not its message.

## Cause
No comparison covers a message whose sender has left that side. Such a stray went up only once an hour.

## Fix
After its first comparison with each upstream, a unit offers its stray messages, and its receipts of messages from radios that have left, as it does stray events.

## Cost
Each such message crosses again with each new upstream, until it is closed.

## Test
`messages::a_dead_guests_last_message_is_handed_up`, which failed without the fix.
