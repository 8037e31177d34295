Status: fixed

# 425: Replacing a radio took its name out of `maybe_left`

## Found by
A model that read the code while tracing bug 423. It has not been shown on real processes.

## How it showed
A roll call named a device under `maybe_left`. Once its radio was replaced, the name was in no list.

## Cause
That list goes by radios' cards, and left out the retired ones. [410](410-replaced-leaver-vanishes.md) was the same fault in `left`.

## Fix
A read puts each replaced radio's successor in its place.

## What failed
Nothing else was tried.

## Cost
No traffic or format changes.

## Test
`last_word_roll_calls::a_name_that_may_have_left_stays_when_its_radio_is_replaced` failed before the fix.
