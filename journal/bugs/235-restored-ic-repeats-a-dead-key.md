Status: fixed

# 235: A restored `ic` repeated the key of a radio that had been replaced since

## Found by
A model testing from outside, on real processes.

## How it showed
A radio was replaced twice, with a backup in between. `ic` was restored out of reach, and the first `enrol --key` was repeated. It succeeded, and put the dead key in the place of the live folder.

## Cause
The fix of 210 judged whether that radio still lived by the old disk.

## Fix
A repeated enrolment waits until every unit has been heard, as a new one does. One whose record a salvage has lost is refused, where it used to give a placeholder for the key.

## Cost
After any start of `ic`, a repeat gets `catching_up` while a unit is unheard.

## Test
`revoke::a_repeated_enrolment_gives_out_no_key_that_has_died_since`.
