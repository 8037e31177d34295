Status: open

# 1261: Three seeds with new relays are still wrong

## Found by
`echelon sim --season replace_relay,deputy --swarm 12001..12400`, just before `37625b69`. It was stopped after about 200 seeds. Five were wrong, and two of those are [fixed](1031-wrong-answers-beside-a-running-thief.md).

## How it showed
| seed | what was seen |
| --- | --- |
| 12157 | A division's new relay gave an order and cancelled it in its first second. Its roll call had a device under `maybe` at 53 s, and in no list at 59 s, before that device could have confirmed the cancellation |
| 12149 | An emptied division never caught up, on half-duplex links of 9.6 kbps that lose 40% with 600 ms of delay. A radio also took a stolen relay's notice 80 s after the replacement |
| 12195 | `ic` gave its orders as current without a strike team's notice that its division had listed |

## Cause
None was traced. The first looks like a fault of roll calls that needs no theft. In the second the links may be overloaded, so that the news had not come.

## Fix
None yet.

## What failed
Nothing was tried.

## Cost
None, as nothing has changed.

## Test
`echelon sim` plays [1261-12157.toml](1261-12157.toml), [1261-12149.toml](1261-12149.toml) and [1261-12195.toml](1261-12195.toml). None is a test, as each rests on one draw.
