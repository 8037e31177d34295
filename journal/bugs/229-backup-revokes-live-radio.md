Status: fixed

# 229: Restoring `ic` from a backup revoked a live radio

## Found by
A model testing from outside, on real processes. The journal of 205 had it as a cost, from reading.

## How it showed
A radio was revoked while a team was unheard, and `ic` was backed up. Later the call sign got a new radio. After a restore, `ic` revoked that one too, and its mayday was refused.

## Cause
The backup had the revocation as open, and an open revocation takes any radio of that name to be from a lost disk.

## Fix
An open revocation is now a record of its own: its signature's nonce depends on the start that made it (`sign_marked`), so it has its own tag. An enrolment lists the tags of the
revocations of its predecessors, and an open revocation spares a radio that lists it.

Only the builds from `152bedf` up to `88d31dd` wrote a row with no tag, and none was released. The code that guessed what such a row meant is deleted, with its two tests.

## What failed
A flag that says that the predecessor had been revoked was ruled out on paper. An operator who restores `ic` and revokes the name again means the later radio, and a flag would spare it.

## Cost
Four bytes in the row `V`, and four in an enrolment for each revocation of a predecessor. No layout of the wire changed.

## Test
`revoke::a_backup_with_an_open_revocation_spares_the_radios_that_came_after_it`, and `a_second_revocation_on_an_old_disk_shuts_out_the_radio_that_followed_the_first` for the other way round.
