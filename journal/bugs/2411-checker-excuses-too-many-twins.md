Status: open

# 2411: The checker excuses too many second radios of one name

## Found by
A second reader of the change for 1583.

## How it showed
It has not shown. A replacement that failed to revoke would be hidden in a scenario in which the post had ever lost a disk.

## Cause
`Twins` counts a second radio after any lost disk, even if the post had long since got the first enrolment back. One twin also doubles the bound on its whole unit's capabilities.

## Fix
None yet. Count none if the post had surely heard the first radio again, and add only that device's most to the bound.

## Test
None.
