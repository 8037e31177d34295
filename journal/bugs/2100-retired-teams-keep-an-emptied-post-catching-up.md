Status: fixed

# 2100: Teams that have gone home keep an emptied post catching up

## Found by
A model testing from outside, on real processes, with the outside case `limits/retired_teams_keep_an_emptied_post_catching_up`.

## How it showed
After 400 teams of five crews had come and gone, `ic` lost its disk. Two radios were left. They got its evacuation, but 90 s later it still refused the roster and the roll call with `catching_up`.

It is only late. In the simulator, on the usual link, `ic` was ready after these times. Each is one run.

| teams that have gone | 4 | 170 | 200 | 400 |
| --- | ---: | ---: | ---: | ---: |
| seconds | 6 | 97 | 106 | 208 |

## Cause
The wait grew by half a second for each team, which is seven changes to the tree. A division's retired units counted as part of its chain, so all their changes came with the orders, before the link was level.

## Fix
A post [lists those who have gone](../lists-of-the-gone.md), and their records come afterwards. The case above then had a current roster and roll call after 7 s, in one run.

## Test
`open_deadlines::bad_days::an_emptied_post_is_ready_in_a_minute_after_many_teams_have_gone_home`, which failed before the fix, and `season::gone`.
