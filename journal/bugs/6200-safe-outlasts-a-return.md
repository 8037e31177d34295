Status: fixed

# 6200: `safe` outlasted a return into the area, in five ways

## Found by
Testers, which are models, on real processes at `32c7234d`.

## How it showed
Someone said `safe`, and measured fixes then put them in the area. The roll call stayed all-clear, and `--wait safe` exited 0.

## Cause and fix

| when | cause | fix |
| --- | --- | --- |
| The answer had no position, as the last fix was over a minute old | The 200 m of a safety zone lay round that hidden point | Such a point makes no zone |
| A handset's fixes came 2 s late, while the radio had its own | A fix was skipped if any source had a newer one | It is skipped only if it is also surely older than the answer |
| A client gave positions beside gpsd | The same, and gpsd's fixes had only their earliest time, which passed for the latest | Also, they have both bounds |
| The disk stalled, with gpsd | The follower waited for each fix to be saved before it polled again | It waits 2 s. The node judges each fix as it comes |
| The radio had left the issuer's division, and lost its disk | It never got the area again, and the issuer gets none of its positions | A standing order to an area goes after every radio that has had it |
| The same, and it died before it had the order back | Only the units above it saw its position | Its crew records a setback for the start that gave that position |

Fixes that go on coming during a stall would have filled the queue of writes within an hour, and a mayday would then be `busy`. So telemetry has its own 1,024 places.

One fault was on the safe side: a keyed repeat of an old position was judged as a new fix, and withdrew `safe`. The key is now looked up first.

## Cost
A crew, team and division hold the area orders that their visitors have had. The speed between two of gpsd's fixes can be taken for twice what it is, which binds a vehicle a little sooner.

## Test
`roll_calls/safety/returns.rs`, and `a_fix_that_waits_for_the_disk_holds_back_no_later_one` in the daemon's `gps.rs`.

The last step of `a_radio_withdraws_safe_only_for_a_measured_fix_…` rested on the first fault: after a restart, it said `safe` at an undated point, and expected a fix 10 m from there to leave that. It now gives a fix before the answer.
