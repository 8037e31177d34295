Status: fixed

# An upgrade made a radio obey a reassignment that had lost

## Found by
A model that tested the fixes from outside, on real processes.

## How it showed
Under `5f514d1`, a team's later reassignment beat two of `ic`'s. After the upgrade the radio moved to `ic`'s crew. With a rival of the same version it stayed, but asked its holder.

## Cause
The fixes of 402 and 405 weigh the inbox's reassignments again. The old release kept no verdicts, and its cards name no move, so any order with a higher version counted as later.

## Fix
A device gives its verdicts once, in the batch that gives its disk the present format: each reassignment in the inbox that could still move it is overruled. Nothing that comes later can be taken for one of those.

If that disk is lost first, the neighbours still have the receipt. An earlier release's order that the device has had, and that no move on its card accounts for, is then in doubt. The device stays and asks its holder.

## What failed
Treating all these orders as in doubt was rejected, as every such radio would ask its holder about a settled move.

The first fix gave the verdicts at every start, until the device next moved. An inbox line does not say which release wrote it, so that would also have dropped a new order that was still undecided.

## Cost
One receipt for each order that had lost. No format changes.

## Test
`upgrade::a_reassignment_that_had_lost_moves_no_one_after_the_upgrade` and `a_reassignment_that_had_lost_moves_no_radio_that_lost_its_disk_at_the_upgrade`, on folders that `scripts/record_overruled.py` recorded.
No test has an order that is undecided at a restart after the upgrade.
