Status: fixed

# 3370: A restarted unit leaves its detour too soon, and stays stale while its uplink keeps failing

## Found by
`open_deadlines::a_restarted_unit_whose_long_uplink_keeps_failing_is_current_in_a_minute`, with seed 14, after other changes had redrawn its losses.

## How it showed
`d1` restarted behind an uplink that works for 7 s in every 25. It gave its status as stale for as long as the uplink kept failing.

## Cause
We printed each second what every link was waiting for.

| time, s | what happened |
| ---: | --- |
| 49 | `d1` starts |
| 59 | It turns to `d2`. Its two teams do so too, and come back, so the side of `d2` grows three times |
| 72 | `d1` is level with `d2`, and waits 30 s for word of whom that has heard |
| 102 | The wait ends. `ic` seems alive, so `d1` returns to it |
| 104 | `d2` ends its own comparison with `ic`, after 43 s, and could now give its word |
| 112 on | `d1` changes its upstream every 5 to 20 s, and no comparison ends |

A start had one such wait. After it, the unit left every detour as soon as its parent answered.

## Wrong guesses
We suspected that the word now waits for an issuer's lists, or that a longer hello had taken the slack. The trace shows no word waiting for a list.
The fault is older: `431e3c65` is late with 2 of the seeds 101 to 300, which are 120 and 214. We did not trace those two.

## Fix
The wait begins again whenever the parent is out of reach. So a unit that has had no word returns only to a parent that has stayed in reach for the whole wait.
A longer wait would only have moved the fault. With no limit, a detour that never gives its word would keep a unit from a sound parent.

## What is left
Seeds 1 to 100 are now in time, and only the report of seed 14 has changed. Of the seeds 101 to 200, 152 is late, with or without the fix.
There the side of `d2` grew only 27 s after the start of `d1`, and its comparison took 23 s. The late reads span a few seconds.
So about one draw in 100 to 200 is still late, and a change that redraws the losses can fail the test. That belongs to [K25](K25-slow-catching-up.md).

## Test
The test that found it.

A second reader found, by reading, that the wait begins again only while an upstream is level. A parent that returns before the next detour is level can still cut that comparison short.
