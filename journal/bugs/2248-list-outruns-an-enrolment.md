Status: fixed

# 2248: A roll call was whole without a listed radio whose enrolment had yet to come

## Found by
A model that tested real processes from outside.

## How it showed
`ic` enrolled a radio during a fade, and evacuated it and another by a list. For up to a second the deputy's roll call was whole, with one target.

## Cause
Orders outrank enrolments, and a roll call leaves out an id that is not on the roster.

## Fix
It names the issuer under `behind` until the enrolment has come.

## Cost
None.

## Test
`roll_calls::lasting::a_list_that_overtakes_an_enrolment_is_not_whole_without_that_radio` failed without the fix.
