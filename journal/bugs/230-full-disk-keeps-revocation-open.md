Status: fixed

# 230: On a full disk, one revocation blocked every enrolment

## Found by
A model testing from outside, on real processes.

## How it showed
`ic`'s disk was full, and a radio was revoked while a team was unheard. Two minutes after all were heard, each `enrol` was still told that a revocation was being finished, with 4 MB of reserve left.

## Cause
An open revocation is closed by deleting its row, and no deletion could use the reserve.

## Fix
That deletion is vital. It is the only one that anything waits for.

## Cost
None.

## Test
`revoke::a_revoked_name_gets_a_new_radio_on_a_disk_that_has_only_its_reserve`.
