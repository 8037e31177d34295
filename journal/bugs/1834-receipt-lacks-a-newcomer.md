Status: fixed

# 1834: A message's receipt lacks a newcomer, and is not stale

## Found by
The [field check](../outside-check-field.md), once, on `f7256277`.

## How it shows
Two devices joined a crew on a net at 276 s and 288 s. That crew came back on an empty disk at 285 s, and was [slow to catch up](1833-nets-lag-after-a-move.md).
At 388 s, after a quiet minute, both lacked a message to their new strike team. Another crew of the team gave its receipt with an empty `pending` and no `stale`.
It named the two at 395 s. So `say --wait` could have exited with 0 over 100 s after they had joined.

The outside case `rests/say_wait_misses_a_cut_off_crew` later showed it with no net: a crew behind a ridge had a newcomer.

## Cause
A receipt was current once the node had heard the unit at any time since its start. It had nothing like a roll call's word from each crew.

## Fix
Each crew on [the message's ground](../ground.md) adds its own id to the receipts, once it has placed the radios that it had heard. The receipt names the crews that have not, or are out of reach,
under `partial`. It is then `stale` too, so that a client which knows only that field is right. `pending` also has the radios of a crew that is moving out, and the retired that have yet to confirm that.

## Cost
A few bytes for each crew. A message to a team with a dead crew relay is never known to have reached everyone, as with an order.

## Test
`roll_calls::on_the_ground::a_warning_is_not_delivered_while_a_crew_of_its_team_is_hidden` failed without the fix.
