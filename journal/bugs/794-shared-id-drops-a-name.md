Status: fixed

# 794: A name that shared an id dropped out of a roll call

## Found by
A model testing from outside, on real processes.

## How it showed
Two radios had one id, and both were missing from an evacuation. One was replaced, which shuts both out. The roll call then said "2 of 2", the other name was in no list, and both waits succeeded. The table of the missing also called them present, which the roster did not.

In another run one name was revoked before the other's radio was first switched on. That radio was told that it is revoked, and `ic` had neither its name nor a doubt.

## Cause
A roll call follows an id to its one heir, and this id had two names.

In the second case the only copy of the enrolment was in the radio's folder. A radio sends that in a session, and one whose id is retired gets none.

## Fix
A shared id that has been shut out stays in roll calls, as `released`, under those of its names that have no radio on the roster. It never counts as present there.

The dismissal of an enrolled radio now lists the enrolments of its id that the unit has. A radio that misses its own answers with it, outside any session (`frames/sessions.rs`), and goes on dialling.
It takes itself for revoked once a dismissal lists it. The enrolment is signed, so the unit takes it from anyone, and it spreads like any other. `ic` then has the doubt `shut_out_with_another`.
We had expected it to name the second radio alone. But a revocation has only the id, so both names are told of until each is replaced or revoked again.

The list is the acknowledgment and the hellos are the timer, so neither end keeps anything new.

## What failed
These were weighed, and not built.

- A session for the retired radio, in which only its enrolment counts, would give a stolen radio a way in to guard.
- The enrolment's tag in every hello would lengthen each dial of every enrolled radio, for a case that needs a lost disk.
- A fixed number of copies after the dismissal would be lost for good if the link failed just then.

## Cost
By count, such a dismissal is about 7 B longer. An enrolled radio that is carried to a division which never knew it hears of its revocation one exchange later. It is shut out meanwhile all the same.

## Test
`enrol::clashes::a_name_that_is_shut_out_with_another_stays_in_the_roll_call`. For the second case, `a_name_whose_id_was_shut_out_before_anyone_heard_of_it_is_told_of`, which was an expected failure.
