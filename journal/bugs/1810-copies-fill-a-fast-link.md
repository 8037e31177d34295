Status: fixed

# An order's copies filled a link of any rate

## Found by
Giving the swarm's scenarios fast uplinks. Seed 1810013, with 100 Mbps on every link, had not ended after four minutes of CPU. Others took seconds.

## How it showed
No answer was wrong. But five evacuations in a minute, to a division with two devices and 300 ms of delay each way, cost this much air on its uplink. A data plan pays for that.

| the uplink's rate | B/s down, before | after |
| --- | ---: | ---: |
| 20 kbps | 261 | not run |
| 1 Mbps | 3,248 | not run |
| 100 Mbps | 307,341 | 922 |

## Cause
A new order is repeated back to back for 300 ms, and on a lossy link so is all that is urgent. Only the link's rate bounded that.

## Fix
On a link of over 256 kbps, copies keep 5 ms apart, which is about an order's frame at that rate. Other new records than orders still go at the full rate. Slower links, and so the posts' usual one, are as they were.
A gap of 10 ms on every link was weighed. It is simpler, but it would change what the posts send in every incident with a deputy.

## What failed
The first fix spaced only what the scheduler calls repeats, and gave the 922 above. The seed still had not ended after ten minutes. An order that waits behind an unacknowledged one counts as new work,
but each frame for it is one more copy of the first. So all frames that orders lead now keep the gap, and the seed takes 48 s.

## Test
`units::rates::an_orders_copies_do_not_fill_a_fast_link` counts the bytes at 256 kbps and at 100 Mbps. With no gap, its first form counted 48,939 and 18,260,789. Its backlog was added with the second fix, and was not run without that.
