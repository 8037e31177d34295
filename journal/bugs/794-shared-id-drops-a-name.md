Status: partly fixed

# 794: A name that shared an id dropped out of a roll call

## Found by
A model testing from outside, on real processes.

## How it showed
Two radios had one id, and both were missing from an evacuation. One was replaced, which shuts both out. The roll call then said "2 of 2", the other name was in no list, and both waits succeeded. The table of the missing also called them present, which the roster did not.

In another run one name was revoked before the other's radio was first switched on. That radio was told that it is revoked, and `ic` had neither its name nor a doubt.

## Cause
A roll call follows an id to its one heir, and this id had two names.

## Fix
A shared id that has been shut out stays in roll calls, as `released`, under those of its names that have no radio on the roster. It never counts as present there.

The second case is not fixed, and was not traced. It needs a lost disk, a clash of ids, and a revocation before the other enrolment is known to any unit. The holder is told, and command is not.

## Cost
None.

## Test
`enrol::clashes::a_name_that_is_shut_out_with_another_stays_in_the_roll_call`. For the second case, `open_a_name_whose_id_was_revoked_before_anyone_heard_of_it_is_told_of`.
