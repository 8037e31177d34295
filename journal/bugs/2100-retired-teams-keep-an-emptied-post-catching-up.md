Status: open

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
It was not traced. The wait grows by half a second for each team, which is seven changes to the tree. By reading, posts and divisions keep every spent change, and an emptied one fetches them all before it is ready.

## Fix
One is built, and is [a patch](../lists-of-the-gone.md). With it the case above was current after 7 s.

## Test
`open_deadlines::bad_days::open_an_emptied_post_is_ready_in_a_minute_after_many_teams_have_gone_home`. It first requires the deadline to hold after four teams.
