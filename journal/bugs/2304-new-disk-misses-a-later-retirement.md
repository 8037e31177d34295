Status: fixed

# 2304: An issuer that had never caught up did not name targets that were retired after its order

## Found by
The swarm, in seed 2380008 with `--audiences --extras` and every change.

## How it showed
A team's new relay evacuated, and restarted again and again for 45 s. `ic` retired one of its crews meanwhile. Those radios never got the order, and were in no list.

## Cause
A disk that is catching up for the first time takes every retirement for old, unless that was made since the present start. The restarts had moved that moment past the retirement.

## Fix
Such a disk compares the retirement's age with that of each order that it has kept. An order whose age a restart has lost counts as the earlier.

## What failed
We first blamed the order's area, as only the retiring post keeps the word of those who are outside one. These radios had given no word.

## Cost
After such a restart, radios that were retired up to a day before the order can be named as `released`.

## Test
`roll_calls::retired_meanwhile::an_issuer_that_restarts_before_it_has_ever_caught_up_names_those_who_were_retired_meanwhile` failed without the fix.
