Status: open

# 1031: Wrong answers while a stolen relay keeps running

## Found by
The swarm, with `--season replace_relay,deputy`. Of about 230 seeds, 31 were wrong. We read 14 of those.

## How it showed
| seeds | what was seen |
| --- | --- |
| 9003, 9004, 9014, 9018, 9035, 9040, 9046, 9055, 9061, 9083, 9112 | Both posts replaced one unit's relay, mostly within seconds of each other. In most, the unit then had no working relay. In 9083 `ic` took a thief's order, and in 9112 it showed a device as present with no answer from it in 60 s |
| 9075 | A radio listed a mayday after its clearing. A thief and a post had both cleared it |
| 9063, 9098 | A relay that was replaced about a minute before the check was still catching up |

## Cause
None was traced to its end. By reading:

- If neither post has seen the other's replacement, one key wins, and the run keeps the later relay, which may be the loser. Both posts then have the alarm `change_lost`. A post can also
  distrust only the key that it knows of.
- A node keeps one clearing of each mayday. If that is the thief's, it reopens the mayday until the valid one comes again.
- The false presence has no explanation yet. It may share a cause with the false ages in [the design's notes](../new-relays.md#the-key).

## Fix
None yet. Replace a relay on one post only, and replace it again if `change_lost` appears.

## What failed
Nothing was built. Accepting both keys was weighed, but a dialler must choose one before it can speak.

## Cost
None, as nothing has changed.

## Test
`echelon sim` plays [1031-9112.toml](1031-9112.toml) and [1031-9075.toml](1031-9075.toml). Neither is a test, as each rests on one draw.
`new_relays::open_whichever_relay_is_started_works_when_both_posts_have_made_one` is expected to fail.
