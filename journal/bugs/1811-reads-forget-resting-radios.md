Status: fixed

# Three readers of enrolments forgot the radios that had gone home

## Found by
Reading every user of the enrolments in memory, while tracing [the memory of day 120](../day-120.md).

## How it showed
Each needs a radio that was enrolled, and was retired over ten minutes earlier.

- `record --device NAME` lacked the lines of that radio, once its name had been given to another. It did not say so.
- A post's list of deeds lacked that enrolment, so no revocation of the post could keep it. Its signature was then void. If the thief's retirement was undone too, a real radio lost its place.
- A revocation in several parts voided those enrolments only as far as the first that its part did not cover. So a thief's radio could stay, on some nodes and not on others. This one was found by reading, and was not run.

## Cause
Such a radio *rests*: its enrolment is on the disk alone. The first two looked only in memory. The third took one enrolment to stand for all.

## Fix
The record finds a name's radios as every other read does. The list of deeds also reads the resting enrolments, and fails if it can't.
A revocation reads them once, when its last part has come, and checks only those that it does not keep. To read them for each part would be 150,000 rows a part on a season's post.

## Cost
The list of deeds checks each signature, and on day 120 there are 238,000. In one reply that stopped `ic` for over 20 s and took 83 MB more, and the verb gave up. So the list now comes in pages, by ranges of nodes.
All ages are as of the first page, as the verb compares them. At a load average of over 100 the whole list took 51 s and no more memory, and three orders meanwhile were saved in 0.2 to 1.7 s.
The revocation itself was not run at that size.

## Test
`record::a_name_gives_the_lines_of_its_earlier_radios_after_those_have_left_memory` found one enrolment of two before the fix, and
`new_relays::posts::enrolments_that_have_left_memory_are_kept_or_voided_like_any_others` none of 16.
That test revokes in three parts, with the radios at rest, and checks three nodes before and after a restart. So the case of several parts is covered.
