Status: open

# 6504: A division that restarts among 1,500 maydays keeps some from `ic` for over five minutes

## Found by
A model that ran a drill of 1,682 processes at `32c7234d`, on emulated links.

## How it showed
[The scenario](6504-restart-among-maydays.toml) has everyone call during two evacuations. The division clears 300, and is off for 5 s.
317 s after the calls, `ic` lacked 208. In the simulator it lacked 201, and had them all after 480 quiet seconds, so none is lost. Without the restart every promise holds.

## Cause
Not traced. It may be akin to [K26](K26-maydays-cross-again.md), or to the answers of [3602](3602-many-answers-slow-other-traffic.md).

## Fix
None yet.

## Test
None. The scenario takes minutes, and no smaller one has been tried.
