Status: fixed

# 2456: A reply changes and its `next` does not

## Found by
A model that tested real processes at `10142a9f`.

## How it showed
In most of 19 storms, a roll call's or a mayday list's `partial` went from `out_of_reach: [X]` to `behind: [X]`, or back, under one `next`. So a held read slept on. A roll call's `off_shift` did the same.

## Cause
`next` is a hash of a postcard encoding, which has no field names. `Partial` leaves empty fields out, for the sake of its JSON, so the two had the same bytes. And the hash had all who are off shift, while the reply names only those whose cards the node keeps current.

## Fix
Both hash all the fields of `Partial`, and a roll call hashes the off-shift radios that it names.

## What failed
Nothing.

## Cost
Nothing.

## Test
`api_waking::a_unit_that_comes_back_into_reach_changes_the_cursor_of_a_roll_call` fails without the fix. `off_shift` and the list of maydays have none of their own.
