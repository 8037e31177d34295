Status: fixed

# 325: A 911 through a replacement radio is dropped as a repeat

## Found by
A model testing from outside, on real processes. It repeated, and its control passed.

## How it showed
A caller's radio was replaced, and the handset called again 11 km on. The chat said that its mayday was open already, and command's stayed at the old radio's last place. `5f514d1` is right.

## Cause
A radio's own list now has the maydays of the radio that it replaces, and those never move again.

## Fix
An alert is no repeat of a mayday whose radio is revoked. A cancel still clears both.

## What failed
Nothing else was tried.

## Cost
One more mayday.

## Test
`test_a_call_through_a_replacement_radio_is_no_repeat_of_the_old_radios` in `interop/test_tak_memory.py`.
