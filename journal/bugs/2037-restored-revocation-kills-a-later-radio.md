Status: open

# 2037: A disk that is put back shuts out a radio that its post gave out meanwhile

## Found by
Reading, as the rest of [793](793-revoked-name-stays-live.md). It was then shown in the simulator.

## How it showed
A cut-off `ic` revokes a name. It then runs on an older disk, and gives that name a new radio. The first disk is put back, and revokes the new radio by itself.

## Cause
A post takes each enrolment of its own that does not name the revocation for an earlier one. After a restart it can't tell that from this.

## Fix
None now. An enrolment could name the epoch of its post's start. That tells the two histories apart wherever the units have heard both starts, and has not been built.

Where no unit has, only a clock can tell. Take two copies of one disk, and run a cut-off post on each in turn. One revokes the name, and the other gives it a radio. Whichever ran first, both disks and the key have the same bytes.

## What failed
We dated each enrolment and open revocation by its post's wall clock, and let a radio that was dated later work on with the doubt `maybe_revoked`. That passed this bug's test, and we took a wrong clock for harmless.
A tester showed that it is not. If the post loses its disk, comes back on a slow clock, revokes a name and restarts, a stolen radio of that name works again. A second reader also found two promises weakened by it, so it was undone.

Its 6 B in each enrolment had also redrawn the gate's seed 39, which was then late. The undoing gives that seed its old draw back, and no slack: it is late in about one redraw of ten either way ([K25](K25-slow-catching-up.md#swarm-seed-39)).

To doubt every such radio once the post has restarted would let a forgotten radio work after any restart, which 793's tests forbid.

## Test
`open_a_disk_that_is_put_back_spares_the_radio_that_its_post_gave_out_meanwhile`.
