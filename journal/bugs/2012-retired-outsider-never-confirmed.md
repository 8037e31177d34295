Status: fixed

# 2012: Retiring a crew outside an area made it "never confirmed"

## Found by
A model that tested real processes from outside: the outside case `week/retired_outsider_never_confirmed`.

## How it showed
An order was confirmed by 2 of 2. A crew 11 km outside was retired, and the roll call became 2 of 4 for good. A revocation did the same.

## Cause
A released radio's word that it was outside never counted.

## Fix
It counts once the radio has confirmed its retirement, which follows any receipt that it owed. A post that revokes a radio, or retires it as gone, records its word as final if it is in contact then.

## What failed
Taking every released radio's word would clear one that had fallen silent, and may have gone in.

The first fix kept a radio outside for good though it was retired as gone and then joined a serving crew. A model that tested it from outside found that.

## Cost
A few bytes for each such release.

## Test
`audiences::fixes::an_outsider_that_is_released_stays_outside_only_if_it_was_in_contact` failed without the fix.
