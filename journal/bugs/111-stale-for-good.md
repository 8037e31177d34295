Status: fixed

# 111: A node was stale or catching up for good

## Found by

A model testing from outside.

## How it showed

- A crew's relay died, and its devices were reassigned. After a restart `ic` had everyone present, stayed stale, and refused every enrolment.
- The only device of a crew stayed stale if it restarted while its relay was dead.
- With a large catalogue and 600 ms of delay, a restarted `ic` never became ready.
- A node that was alone on an empty disk never became ready.

## Cause

- A dead relay counted as heard only if it had children, and one of them other than this node was on a detour.
- Comparisons, verdicts and words waited until the link had no pieces of any long item. A long summary each second never allowed that.
- The last was deliberate, but against the promise that a node is ready within 60 s, even alone.

A fifth way showed while testing 101. An advert goes ahead of all pieces, and was cut only if under 48 were waiting. One that was long and changed often
filled that room, and then blocked its own pieces and every card behind them.

## Fix

- A crew with no one on our roster counts as heard once its strike team has been heard, or another crew of that team that has devices. If that is this node, it must have heard a unit above.
  A device counts as one of its own crew's children.
- Every record stays owed until its own pieces have crossed, and whatever waits for a record waits for those alone.
- A record is cut again only once its last pieces have crossed, and an advert needs no room.
- An empty disk becomes ready after 45 s alone, with every reply stale. It counts as having caught up only once a neighbour has helped it.
- A team with no one on our roster counts as heard once its division has been, or another team that has devices. So does a division, once another that has devices has been heard and all who began in it are retired or present elsewhere.
- An enrolment waits for no unheard unit. [enrolment.md](../enrolment.md#enrolling-past-an-unheard-team) has what follows from that.

## What failed

At first an empty crew counted as heard once the node had heard anyone. An existing test showed that to be wrong: an emptied `ic` took an old card from one division,
found the other division empty, and called a roll call current while that was cut off.

Next it counted as heard once all who began in it were present elsewhere. Bad-link seed 175 showed that to be wrong too. A live team was cut off, its last radio left, and its division
called the commands current without the team's.

So for a time a team whose relays were all dead, and which everyone had left, kept a restarted node stale, and `ic` from enrolling. No node can tell it from one behind a ridge.
Take two histories in which the last radio leaves a team and `ic` restarts. In one the team's relays have burnt. In the other they are behind a ridge, and have issued an order since. Every other node gets the same packets in both.

That proof was right, and the conclusion was wrong. Teams go home every day, so `stale` would never end, and people would learn to ignore it. And the list of the second history is no longer false: it is `partial`, and names the team
as out of reach, just as it would had the node not restarted. What is given up is that a device which has walked into such a team, unknown to everyone else, shows as absent from its old crew in a roster that is not stale.

At first such a team counted as heard at once. Bad-link seed 175 failed again: one radio left a team on a lossy link, and another joined it 2 s later. A team or division that a ready node has seen manned must now have been empty for a minute,
in which a newcomer's card has time to come. One that was empty from the start does not wait.

## Cost

A long summary now crosses at most once in a round trip. On real processes the restarted `ic` was ready in 13 s. No change of format.

## Test

In `spare_paths::detours`: `a_dead_crew_or_team_that_everyone_has_left_leaves_no_one_stale`, `a_dead_division_that_everyone_has_left_leaves_no_one_stale`, `the_only_device_of_a_dead_crew_becomes_current` and
`a_node_alone_on_an_empty_disk_is_ready_and_stale`. Also `readings::long_items::a_stream_of_long_summaries_holds_up_no_comparison`. All fail without the fix.
`a_crew_that_only_an_old_disk_has_as_empty_stays_unheard`, its like for a team or division, and `a_cut_off_team_whose_last_device_has_left_is_named_by_every_list_that_lacks_its_order` guard the other side.
The last took the place of a test that required the node to stay stale. The checker no longer takes such a team as a witness of what a current list must hold; `scenarios/once-failed/111.toml` is that history.
For enrolments, `enrol::clashes`.

Two tests required a lone empty node never to be ready, one in `api_reads` and one in `recovery`. They now require it to refuse reads at first, and then never to be current.
