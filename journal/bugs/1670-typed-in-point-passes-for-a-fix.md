Status: fixed

# 1670: A point that was typed into a receiver passed for a new fix

## Found by

A model that [read the code against what it relies on](../outside-assumptions.md).

## How it showed

A report with gpsd's status 7 was taken as a fix. Its holder could walk into an evacuated area while the device went on saying that it was outside.

## Cause

gpsd gives that status to a `GGA` sentence of quality 7, which is a point that was typed in or surveyed once. Its time moves on and its point does not. We refused only 5 and 8.

## Fix

Status 7 is refused too. A device with such a receiver has no fix, so every order to an area binds it. A fixed station must post its own position.

## Test

`a_point_that_was_typed_in_reckoned_or_simulated_is_no_fix` failed without the fix.
