Status: fixed

# 1792: Reports of a thief's orders fill a division's uplink

## Found by
A count of the items that reached `ic` in the scenario of [1261](1261-seeds-with-new-relays.md).

## How it showed
Three orders of a stolen relay were reported to `ic` 94 times. Messages go first in their class, so 54 records that the division's comparison was waiting for did not move for a minute.

## Cause
Each holder offers such an order in every comparison, and the unit that refused it passed it up each time. So did each unit above.

## Fix
A unit keeps the forgeries that it has heard of in the last 15 minutes. It tells each way up once, again when that neighbour has restarted, and every two minutes while the forgery keeps coming.

## What failed
A plain limit on repeats was weighed. A post that had restarted would then have lacked its alarm for two minutes.

## Cost
Up to 64 forgeries in the memory of each unit on the way. If a post and its division restart together, the team tells the division at once. If a session ends with a report unsent and no restart, that report waits two minutes.

## Test
`new_relays::evidence`. With eight such orders and every repeat passed on, the division sent 128 kB in six minutes, against 80 kB with no theft.
