Status: fixed

# 316: A restart of the gateway raises a cleared mayday again

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A 911 was sent twice, the gateway stopped, and command cleared the mayday. At its restart the gateway opened a new one, and moved the device 44 km back with a fresh fix.
`5f514d1` is right, so it came with the fix of 301.

## Cause
The memory had no time for a held repeat, so a restart dated it from then. Every earlier clearing then seemed older than it, and its point seemed new.

## Fix
`moment.rs` dates it by the machine's uptime and boot id, which a restart of the gateway keeps. If the machine has booted since, nothing orders the repeat and a clearing that
came meanwhile. The gateway takes the safe answer and raises it, with its point in the text, so the device does not move.

## What failed
The wall clock was rejected: a radio's clock jumps forward when it is first set, which would make a new call seem older than the clearing, and drop it.

## Cost
A second mayday if the machine reboots within two minutes of a repeat, and command clears the first before the gateway is back.

## Test
`test_a_repeat_is_not_raised_for_a_clearing_that_came_while_the_gateway_was_down` and `test_a_repeat_that_nothing_dates_is_raised_and_moves_no_device` in `interop/test_tak_memory.py`.
