Status: fixed

# 2022: A plain enrolment shut out a retired radio that was still on the ground

## Found by
A model testing from outside, on real processes: the outside case `tree/namesake_confirms_for_a_retired_radio`.

## How it showed
A crew was retired while one radio was out of range. Its call sign was given to a newcomer. The old radio was then no longer awaited, and its mayday was not carried.

## Cause
An enrolment replaces every earlier radio of its name, and asked for `replace` only if one was on the roster.

## Fix
It also asks while one may still be on the ground, and says how to settle that. No unit can take such a name either, as the radio could then not be revoked. The day's roster checks this before it changes anything.

## Cost
A crew that left with its radios off must be retired as gone before it returns under the same call signs.

## Test
`units::namesakes::the_name_of_a_radio_that_may_not_know_of_its_retirement_is_taken_only_on_request` failed without the fix. The case is right.
