Status: fixed

# 2077: An area in another datum was read as WGS 84

## Found by
A model reading the code.

## How it showed
Not seen in use. A polygon in NAD 27 would be about 100 m out in California.

## Cause
A file's `crs` was ignored.

## Fix
One that is neither WGS 84 nor NAD 83 is refused, and the error says how to export the file.

## Cost
None.

## Test
`an_area_in_another_datum_is_refused`, which was written with the fix.
