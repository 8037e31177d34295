Status: fixed, but for a proved limit

# 2037: A disk that is put back shuts out a radio that its post gave out meanwhile

## Found by
Reading, as the rest of [793](793-revoked-name-stays-live.md). It was then shown in the simulator.

## How it showed
A cut-off `ic` revokes a name. It then runs on an older disk, and gives that name a new radio. The first disk is put back, and revokes the new radio by itself.

## Cause
A post takes each enrolment of its own that does not name the revocation for an earlier one. After a restart it can't tell that from this.

## Fix
An enrolment names the start of its post that made it, and the row of an open revocation names its own. One start ends before the next begins, so a unit that has heard both knows their order. Each unit saves when it heard each start of a post, by its own running time.
Before a post shuts out a radio for a revocation of an earlier start, it asks the other post and every relay right below the posts (`sync/post_starts.rs`). If one heard the enrolment's start later, the post saves that, and the radio works on with `maybe_revoked`.
The doubt stays because a relay's answer is not signed. A captured relay can thus turn a shut-out into an alarm, where it could already keep the enrolment from the post with none.

At first only the units in reach were asked, so a witness that was away cost the radio its key. Now the radio works on, with the doubt, until all have answered. One that heard the starts in the other order ends that wait, so a dead division does not keep a stolen radio working.

If no unit has heard both starts, the radio is shut out as before, and says so. No node can do better. Take two copies of one disk, and run a cut-off post on each in turn. One revokes the name, and the other gives it a radio. Whichever ran first, both disks and the key have the same bytes.

## What failed
We dated each enrolment and open revocation by its post's wall clock, and let a radio that was dated later work on with the doubt `maybe_revoked`. That passed this bug's test, and we took a wrong clock for harmless.
A tester showed that it is not. If the post loses its disk, comes back on a slow clock, revokes a name and restarts, a stolen radio of that name works again. A second reader also found two promises weakened by it, so it was undone.

Its 6 B in each enrolment had also redrawn the gate's seed 39, which was then late. The undoing gives that seed its old draw back, and no slack: it is late in about one redraw of ten either way ([K25](K25-slow-catching-up.md#swarm-seed-39)).

We next planned an epoch for each start, one above the highest that it had heard of. But a higher epoch proves nothing: a cut-off start on an empty disk has the lowest, and is the latest. That is the slow clock again.
An enrolment could instead name every start that it knows to be earlier, which needs no relay's word. That list grows with each crash, and a cap would only move the bug.

To doubt every such radio once the post has restarted would let a forgotten radio work after any restart, which 793's tests forbid.

## Cost
By count, an enrolment is 5 B longer, and a post's neighbour keeps a row of about 12 B for each start of that post. A forgotten radio of a revoked name works for a round trip and up to three ticks longer.

## Test
`enrol::two_posts::a_disk_that_is_put_back_spares_the_radio_that_its_post_gave_out_meanwhile` was an expected failure. `a_revocation_shuts_out_the_radio_of_an_earlier_start_that_the_units_have_heard` guards the other order.
`a_disk_that_is_put_back_spares_that_radio_while_the_witness_is_out_of_reach` was an expected failure too. `one_unit_that_has_heard_both_starts_is_enough_for_that_while_another_is_dead` guards the end of the wait.
