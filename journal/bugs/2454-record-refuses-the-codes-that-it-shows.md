Status: fixed

# 2454: The record's filter refuses a code that the record shows

## Found by
A model that tested real processes at `10142a9f`.

## How it showed
In 3 of 7 random runs, a division's record had lines for radios such as `d2-s1-c1-x152`, and `--device` refused that name.

## Cause
A division does not hold the enrolments of other divisions, so it names their radios by code. The filter looked up only call signs.

## Fix
If no radio has had the name, the filter takes it for a radio's code.

## What failed
Nothing.

## Cost
Such lines still have the code. A post has the call sign, and now takes the code too.

## Test
`record::hindsight::a_radios_code_finds_its_lines`. It was written with the fix, and not run without it.
