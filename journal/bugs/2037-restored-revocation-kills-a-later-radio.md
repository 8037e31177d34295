Status: fixed

# 2037: A disk that is put back shuts out a radio that its post gave out meanwhile

## Found by
Reading, as the rest of [793](793-revoked-name-stays-live.md). It was then shown in the simulator.

## How it showed
A cut-off `ic` revokes a name. It then runs on an older disk, and gives that name a new radio. The first disk is put back, and revokes the new radio by itself.

## Cause
A post takes each enrolment of its own that does not name the revocation for an earlier one. After a restart it can't tell that from this.

## Fix
An enrolment and an open revocation now have the time by their post's wall clock. If the revocation is an earlier start's and the enrolment is dated later, the radio works on with the doubt `maybe_revoked`.
The clock only turns a shut-out into a doubt.

Nothing else can tell. Take two copies of one disk, and run a cut-off post on each in turn. One revokes the name, and the other gives it a radio. Whichever ran first, both disks and the key have the same bytes, but for the clock.
So if the clock went back with the disk, the later radio is still shut out. It says `revoked`, and can be replaced.

## What failed
To doubt every such radio once the post has restarted would end this. But a forgotten radio of a revoked name would then work after any restart, which is far likelier, and which 793's tests forbid.
The two histories differ only in which of the post's starts came first. An enrolment that named the epoch of its start would tell them apart only where the units have heard both starts, so we did not build it.

## Cost
An enrolment is 6 B longer, by count. Enrolments of earlier releases have no time, and count as earlier.

We took a wrong clock for harmless, and a tester showed that it is not. If the post loses its disk, comes back on a slow clock, revokes a name and restarts, a forgotten radio of that name now works, where it was shut out before.
That history has the same bytes as this bug's. We keep the doubt as the safe side, since it is an alarm that one more `revoke` ends, and a radio that is wrongly shut out has no mayday.

## Test
`enrol::two_posts::a_disk_that_is_put_back_spares_the_radio_that_its_post_gave_out_meanwhile` failed without the fix.
