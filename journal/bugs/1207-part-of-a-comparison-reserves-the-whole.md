Status: fixed

# 1207: A team's peak of memory grew by a fifth after a long outage

## Found by
`memory::twelve_hours_behind_a_ridge_take_no_more_than_half_an_hour`.

## How it showed
The team peaked at 113,888 B after twelve hours, and at 96,102 after half an hour.

## Cause
There were three, each found by a backtrace of every block at the peak.

1. Sweeps came last in a comparison. So a team held the orders from before the outage and the whole new backlog at once.
2. Each probe reserved a list for all the node's orders, though it asked about a few.
3. Once those were mended, the peak moved to the division and to `ic`, which save the backlog's receipts with their lines of the record. The list of writes and the queue of lines both doubled, and the receipts owed upward lay in half-empty trees.

## Fix
A parent sends its sweeps first when the orders differ. Only a list of the whole section reserves for all of it. A batch's list of writes is made once, at its full size, and what the batch holds is cut to size. The receipts owed are packed as they grow.

## What each step gave
The figures are bytes after twelve hours. The limit was about 105,000 for the team, and 110,239 for the division.

| Step | Team | Division |
|---|---|---|
| Lists grow by an eighth | 113,888 | passes |
| A partial list reserves nothing | 109,360 | passes |
| A verdict lists only settled ranges | 108,792 | passes |
| Sweeps go first | 98,243 | 117,293 |
| The writes and the lines grow exactly | 98,243 | 113,053 |
| The list of writes is made once | 98,243 | 111,677 |
| The receipts owed are packed | 97,747 | 110,277 |

Cutting the batch to size was the last step. The division passes with little to spare.

## What failed
We first guessed that a probe's list had doubled, but slower growth alone changed nothing. Boxing the record's lines cost the division 408 B more.

## Test
The same.
