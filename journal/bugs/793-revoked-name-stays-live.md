Status: fixed

# 793: A revoked name came back with a radio that `ic` had forgotten

## Found by
A model testing from outside, on real processes.

## How it showed
`ic` replaced a radio while it was cut off, and lost its disk. The name was then revoked, with no warning. When the replacement was switched on, it was on the roster and took orders.

## Cause
A revocation stayed open only until `ic` had heard every unit ([205](205-revocation-misses.md)). But an enrolment may be in the new radio's folder and nowhere else, so to hear every unit proves nothing.

## Fix
Every revocation stays open for good. `ic` looks at them whenever it holds a new amendment, and revokes any radio of such a name whose enrolment does not name the revocation ([229](229-backup-revokes-live-radio.md)).

That a revocation is open is on `ic`'s disk alone. If that is lost too, the forgotten radio shows on the roster, and must be revoked again. And if a name got a new radio from a disk that lacked the revocation, restoring the disk that has it shuts that radio out.

## Cost
A row of about 20 B on `ic` for each revocation, and a scan of those rows for each amendment, by count. To revoke a name again in a later start now signs another record of about 70 B.

## Test
`revoke::a_revocation_shuts_out_a_radio_of_that_name_from_a_lost_disk_whenever_it_turns_up` failed without the fix.

## A second reading
We took this rest for a limit, and a second reader, a model, did not accept that. If a post loses the disk on which it revoked a name, a forgotten radio of that name can come back to the roster. Revoke it again.
The revocation survives elsewhere, and lacks only the name. It now carries the name.

Our first thought was that any post should then revoke such a radio by itself. But a post that has lost its disk may also give the name a new radio before the revocation comes back to it, and the records are then the same.
To shut that radio out would leave its holder with no mayday. So only the disk that made the revocation acts on it. Every other node serves the radio, with the doubt `maybe_revoked` in its status, rosters and roll calls,
until the name is revoked again or replaced. `a_forgotten_radio_is_an_alarm_if_the_disk_that_revoked_its_name_is_lost_too` covers it.
