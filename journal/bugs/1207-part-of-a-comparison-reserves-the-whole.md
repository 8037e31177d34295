Status: fixed

# 1207: A team's peak of memory grew by a fifth after a long outage

## Found by
`memory::twelve_hours_behind_a_ridge_take_no_more_than_half_an_hour`.

## How it showed
The team peaked at 113,888 B after twelve hours, and at 96,102 after half an hour.

## Cause
A backtrace at the peak showed a comparison that had many probes out. Each new one reserved a list for all the node's orders, though it asked about a few.

## Fix
Only a list of the whole section reserves that much. Any other grows by an eighth at a time.

## What failed
We first guessed that the list had doubled. Slower growth alone changed nothing.

## Test
The same.
