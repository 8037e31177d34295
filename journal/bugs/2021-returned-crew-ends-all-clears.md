Status: fixed

# 2021: A crew that had left and returned ended every all-clear

## Found by
A model testing from outside, on real processes: the outside case `week/returned_crew_blocks_every_all_clear`.

## How it showed
The roster retired a crew whose relay was off, and a later roster brought it back. Every wait then exited 3 for want of the first crew, which no verb could name.

## Cause
Only an added unit could be named by its code, and no reply gave a retired unit's.

## Fix
Any retired unit can be named by its code. In an incident that is made from a shape the code is also the name, and may have been given again, so `retired:CODE` always means the retired unit.
The doubts give that spelling. With [2022](2022-enrolment-shuts-out-a-retiree.md), the roster also stops before it brings back radios that are still awaited.

## Test
`units::namesakes::a_retirement_that_could_mean_either_unit_does_nothing_and_each_can_be_named` and `daily_roster::a_crew_that_left_with_its_radios_off_returns_and_leaves_again` failed without the fix. The case is right.
