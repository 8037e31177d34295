Status: open

# 2037: A disk that is put back shuts out a radio that its post gave out meanwhile

## Found by
Reading, as the rest of [793](793-revoked-name-stays-live.md). It was then shown in the simulator.

## How it showed
A cut-off `ic` revokes a name. It then runs on an older disk, and gives that name a new radio. The first disk is put back, and revokes the new radio by itself.

## Cause
A post takes each enrolment of its own that does not name the revocation for an earlier one. After a restart it can't tell that from this.

## What failed
To doubt every such radio once the post has restarted would end this. But a forgotten radio of a revoked name would then work after any restart, which is far likelier, and which 793's tests forbid.
The two histories differ only in which of the post's starts came first. An enrolment that named the epoch of its start might tell them apart where the units have heard those starts. That was not tried.

## Test
`enrol::two_posts::open_a_disk_that_is_put_back_spares_the_radio_that_its_post_gave_out_meanwhile` is expected to fail.
