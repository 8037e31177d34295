Status: fixed

# 2411: The checker excuses too many second radios of one name

## Found by
A second reader of the change for 1583.

## How it showed
It has not shown. A replacement that failed to revoke would have been hidden in a scenario in which the post had ever lost a disk.

## Cause
`Twins` counted a second radio after any lost disk, even if the post had long since got the first enrolment back. It decided that while the history was still being read, when no paths are known. One twin also doubled the bound on its whole unit's capabilities.

## Fix
A name that is listed twice is now judged with the whole history in hand. No twin counts if the post had had a steady path to the earlier radio between the loss and the second enrolment. A twin adds only its own device's most to the bound.

## Cost
None.

## Test
`a_name_may_not_be_listed_twice_if_the_post_had_got_the_lost_enrolment_back`. The narrower bound on capabilities has no test of its own.
