Status: partly fixed

# K25: With 600 ms of delay, a restart takes over 60 s to settle

## Found by
The swarm; it is the journal's own.

## How it showed
Seeds 39, 7604, 94111, 94141 and 708292 were late with no bad link. `ic` became ready 50 to 56 s after its start, and its summary had
not reached the last devices at the check.

## Cause
We printed every item that each node received, and read one link at a time. The links were mostly idle.

| wait | seen in | why |
| --- | --- | --- |
| 10 s between the last verdict and the link being level | 94111 | only one frame of what was on its way was repeated in each third of a round trip, and 40% of frames and of acknowledgments were lost |
| 5 s for one probe | 94111 | critical events and copies of orders go first, and left the roster's class one frame in 13 |
| 9 s of maydays that `ic` had already | 94111, 66224 | see [K26](K26-maydays-cross-again.md) |
| a round trip for each eight streams of strays | 94111 | only eight questions were under way at once |
| up to 6 s from `ic` to a device | 7604 | a summary waited for a tick at each hop, and a session's first waited 2 s for a frame to ride on |
| 50 s for a device that had walked off | 128596 | a crew read an old acknowledgment after a pause, took its 39 s for the round trip, and so held the link alive |
| every comparison cut short | 33312 | the uplink worked for 9 s in every 30. The division left a working detour each time, and needed 15 s to take it again |

## Fix
Each row has its own.

- An idle long link repeats all that is on its way, up to six frames in the time of one.
- Copies take turns with roster records that have yet to go, and critical events with a comparison's messages. An order's first second is exempt.
- 48 questions on strays go at once.
- A summary is passed on as it comes.
- A trip of over 5 s is believed only once a frame that left after it ended has taken as long.
- A unit stays on a detour until its start's first comparison is done there, and it has been told whom the upstream has heard.

The table counts late runs in 20, with the scenario's seed changed. Other parts changed between the two builds too.

| scenario | before | after |
| --- | ---: | ---: |
| 7604 | 5 | 0 |
| 94111 | 4 | 0 |
| 8529 | 3 | 0 |
| 33312 | 10 | 6 |
| 66224 | 17 | 4 |

The last column was measured with the first two rows of the next section still in.

## What failed
- An advert that rides on every third frame until acknowledged. It gained nothing that we could tell from chance, so it is out.
- Copies of orders 300 ms apart while the unit below catches up. A new order then reached a device no sooner than its restarted relay became ready, which a test forbids.
- Returning from the detour as soon as it was level. The word of whom the upstream has heard comes just afterwards, and 33312 gained nothing.
- Asking about every leaf at once, judged on paper: 45 probes take as long as the round trip that they save.

## Fades

Scenario 7604 was late again after an unrelated change, and in 1 of 20 other draws. Its links fade for a second at a time, each way by itself. In the trace, a division
heard nothing from `ic` for 10 s. Eleven of its own probes crossed meanwhile, but none had the advert that `ic` was waiting for. There are two more changes:

- While a silent link is alive, a probe with nothing urgent to carry takes the head of the roster class.
- Strays are looked for as soon as the upstream's records have come, and not once it has acknowledged ours.

The table has the time from the start of `ic` until its summary had reached every node, in 24 draws. The standard error of a mean is about 1.2 s.

| change | mean, s | draws over 55 s |
| --- | ---: | ---: |
| none | 49.8 | 5 |
| probes carry the roster class | 47.9 | 1 |
| **and strays are looked for sooner** | **46.2** | **2** |
| and a new session inherits the copies of commands | 45.5 | 2 |
| and no link counts as silent for 5 s | 47.5 | 2 |

The last two gained nothing that we could tell from chance, and are out. About a dozen round trips still follow one another, so a draw can still be late.
`catching_up::a_card_goes_up_though_the_link_has_faded_the_other_way` tests the first change, and the second has no test of its own.

## What is left
[All tiers now compare at once](../catching-up-at-once.md). A unit whose uplink keeps failing is current after 43 s on average. It was in time in 60 runs of 60, the slowest by a hair. A later draw showed [3370](3370-start-leaves-its-detour-too-soon.md).

With 2 s of delay, a whole incident's restart left some node catching up at 60 s in 2 runs of 24, and missed some deadline in 15. With no loss, this design takes about 44 s there.
That is 6 s of handshake, 8 for the top link's comparison, 6 for the marks, 8 each for the word to go up and come down, and 8 for a summary or the readings to follow.

## Cost
More copies on idle links with a round trip of 600 ms or more. A unit that starts on a detour returns to its parent later. Neither was measured by itself.

## Test
In `catching_up`: `a_start_catches_up_on_a_detour_though_its_parent_keeps_coming_and_going` and `the_first_summary_of_a_start_waits_at_no_hop`.
In the crates: `an_idle_long_link_repeats_all_that_is_on_its_way_in_the_time_of_one_copy` and
`the_trips_that_one_pause_has_lengthened_are_not_taken_for_the_link_s`. Taking turns and the 48 questions have no test of their own.

`open_deadlines::a_restarted_unit_whose_long_uplink_keeps_failing_is_current_in_a_minute` now passes. One test shows what is left, and is expected to fail:

- `open_a_whole_incident_on_long_links_settles_in_a_minute_after_a_restart`, which has 2 s of delay. With 600 ms, on half-duplex 9.6 kbps that loses 40%,
  such a restart was late in 2 runs of 3 under a busy load, and in none of 6 under a light one.

## Swarm seed 39
It has links of 9.6 kbps and about 280 orders. `ic` starts on its own disk as `d1` starts on an empty one. Over 12 other seeds it was late once, both before and after crews came to answer cancellations.
That change redrew seed 39 itself: `ic` was then ready after 59 s in place of 53, too late for its summary to reach every device. It passed again at `307b8d4b`, with nothing done to speed it up.

A trace of the late run's items showed this. From 10 to 35 s, `d1-s1` filled its uplink with about 11 kB of other divisions' orders. Its second comparison of orders began at 31 s,
and `d1` was ready at 53 s. From 40 s on, most of what `d1` sent to `ic` and to `d1-s1` was backfill.

Sending those early strays in the `Archive` class was built, and gained nothing: over seeds 39 to 50, `ic` was ready after 49 s on average, against 46 s without it. Holding backfill until a link is level has not been tried.
