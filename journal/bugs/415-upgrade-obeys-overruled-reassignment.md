Status: partly fixed

# An upgrade made a radio obey a reassignment that had lost

## Found by
A model that tested the fixes from outside, on real processes.

## How it showed
Under `5f514d1`, a team's later reassignment beat two of `ic`'s. After the upgrade the radio moved to `ic`'s crew. With a rival of the same version it stayed, but asked its holder.

## Cause
The fixes of 402 and 405 weigh the inbox's reassignments again. The old release kept no verdicts, and its cards name no move, so any order with a higher version counted as later.

## Fix
If a device's last move was under the old release, the reassignments that its inbox holds at a start count as overruled, and it gives the receipt that says so.

**Still open, from reading.** An inbox line does not say which release wrote it. Until such a device moves again, a new reassignment that is still undecided at a restart counts as overruled too. A disk that is lost before the receipts have spread has no inbox to go by.

## What failed
Treating these orders as in doubt was rejected, as every such radio would ask its holder about a settled move.

## Cost
One receipt for each order that had lost. No format changes.

## Test
`upgrade::a_reassignment_that_had_lost_moves_no_one_after_the_upgrade`, on folders that `scripts/record_overruled.py` recorded. What is open has no test.
