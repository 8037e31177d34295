Status: fixed

# 2347: A long, lossy link stays at its slowest pace, and evacuations wait for minutes

## Found by
`bad_links::a_backlog_crosses_a_long_lossy_link_without_waiting_for_answers`, once a change had drawn its losses afresh.

## How it showed
A link of 20 kbps came to lose 95%, with 2 s of delay. Twelve evacuations took about 20 s on average, but over 60 s in 2 and 3 seeds of 200, on two builds. In the one that we read, ten had not come after 180 s. The team sent 1.2 kbps throughout, and its crew up to 16.

## Cause
The peer's clock is judged by the first slow trip, half of which is taken for the way there. In that seed the link changed while the frame was at the peer, so the whole 2 s were on the way back. Every later crossing then seemed to take 3 s there and 1 s back. Over 2.5 s counts as a queue, so the team slowed to its slowest rate, where too few frames cross to correct that.

## Fix
The longest wait that may be a link's length now allows for that error, which the way back bounds (`length_max`). Twelve evacuations took over a minute in 3 of 300 seeds before, two of them over 200 s. They did in none of 400 afterwards, and the slowest took 52 s.

## What failed
We first capped the slowdown by the pace of the peer's frames, and then also let that pace raise the trickle. That seed failed with both. A log of each crossing's two ways showed the cause at once.

## Cost
On a link whose way back takes about a second, one wait must be up to 1.25 s longer before it proves a queue by itself. A growing wait counts as before.

## Test
`a_long_link_is_not_taken_for_a_slow_one_when_the_peers_clock_is_misjudged` in `echelon-link`.
