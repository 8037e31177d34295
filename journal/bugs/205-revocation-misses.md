Status: partly fixed

# 205: `revoke` says that a radio is shut out, and it is not

## Found by
A model testing from outside. The second half is the journal's own K11.

## How it showed
`ic` came back on a backup from before a radio was replaced, with its division out of reach. `revoke NAME` exited 0. After the heal the
replacement was still on the roster, and applied a new order.

K11: `ic`, cut off, confirms a revocation and then loses its disk. The radio works on.

## Cause
Enrolment waited until `ic` had heard every unit, and revocation did not. So it revoked the last radio that the old disk knew, which was dead already.

In K11 the only copy is destroyed.

## Fix
A revocation needs a current roster too, and is refused with `catching_up` and the names of the unheard units until then.

For K11, `revoke` now says when no division is in reach, and so that only one disk has the change.

## What failed
These were judged on paper.

- **Revoke the known radios, and refuse all the same.** That shuts a stolen radio out sooner. But a refused write would have had an effect, which
  clients and the checker rely on never happening.
- **Remember the name, and revoke whatever replacement turns up.** It needs a row of its own, and is lost with the next old disk.
- **Revoke a radio and all its heirs by one record.** No node could tell a lost replacement from one that was enrolled after the revocation, as
  released enrolments don't say whether their predecessor had been revoked.
- **For K11, wait for a second disk before replying.** A cut-off `ic` could then revoke no one, and the change would still be on its disk, neither made nor refused.

K11 can't be repaired afterwards. With the disk gone, every node is in the state that it would have had if nothing had been revoked.

## Cost
Availability. After `ic` restarts, no radio can be revoked while any unit has yet to be heard, such as a team behind a ridge. No bytes.

## Test
`revoke::an_old_disk_revokes_no_one_until_it_knows_which_radio_has_the_name`. K11 is the expected failure
`revoke::open_a_revocation_outlives_the_disk_of_an_ic_that_is_cut_off`.
