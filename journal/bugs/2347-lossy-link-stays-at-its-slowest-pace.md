Status: open

# 2347: A long, lossy link stays at its slowest pace, and evacuations wait for minutes

## Found by
`bad_links::a_backlog_crosses_a_long_lossy_link_without_waiting_for_answers`, once a change had drawn its losses afresh.

## How it showed
A link of 20 kbps came to lose 95%, with 2 s of delay. Twelve evacuations took about 20 s on average, but over 60 s in 2 and 3 seeds of 200, on two builds. In the one that we read, ten had not come after 180 s. The team sent 1.2 kbps throughout, and its crew up to 16.

## Cause
By reading, the team took the new delay for a queue. 1.2 kbps is the slowest rate that it estimates, and too few of its frames then cross to correct that.

## Fix
None yet.

## What failed
We capped the slowdown by the pace of the peer's frames, and then also let that pace raise the trickle. That seed failed with both, so the cause may be another.

## Cost
None.

## Test
None of its own. That test fails under about one redraw in fifteen, by these rates.
