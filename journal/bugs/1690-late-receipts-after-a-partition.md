Status: partly fixed

# 1690: Receipts come half a minute after a large partition heals

## Found by
[The run of 40,000 devices across machines](../hosts.md), by reading its roll calls.

## How it showed
A quarter of the machines were cut off while `ic` was dead. After the heal, their devices had the six orders that they had missed in 3.5 s at p99.
The deputy listed nearly all of them as pending for 26 to 54 s. A new order, 13 s after the heal, was confirmed by the same devices in 1.7 s.

## Cause
Receipts of an order that was over 8 s old counted as routine. They were gathered for up to three ticks at each of two tiers, dropped to the roster's class, got no custody, and skipped the link to the deputy.
So they went by way of `ic`, which had just started and was catching up.

## Fix
An evacuation's receipts stay urgent at any age, and those of a new one go ahead of older ones. With three of four divisions cut off, the wait from the heal [fell from 6.4 s to between 2.4 and 3.6](../bad-days.md).
No simulation has shown the whole 26 to 54 s, so a run at full size may yet find a second cause.

## Test
`second_way::the_receipts_of_an_evacuation_that_comes_late_wait_for_no_others`.
