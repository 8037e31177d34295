Status: fixed

# 3007: A warning to a division was confirmed, and most of its radios lacked it

## Found by
A model that tested real processes at `431e3c65`.

## How it showed
A supervisor who worked directly for a division warned it. One of five other radios got that, and the console said "Every radio has it".

## Cause
The fix of 2031 sent it to the hosted crew, which goes by the division's name.

## Fix
It goes to the whole division, and its receipt awaits every crew and radio there. [Replies that name a hosted unit](../hosted-names.md) has the rule and the options.

## Test
`single_resources::a_lookouts_warning_to_its_division_reaches_every_radio_of_that` and `one_who_works_directly_for_ic_is_told_that_the_divisions_are_left_out`, on real processes, failed without the fix. The first replaces the test of 2031, which asked that a crew's radio not get the warning.
