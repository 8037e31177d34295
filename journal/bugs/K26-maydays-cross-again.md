Status: partly fixed

# K26: Open maydays cross each link again

## Found by
The swarm; it is the journal's own.

## How it showed
After a restart, hundreds of open maydays took over 60 s to settle (seeds 42611, 48218, 705493 and 704752). In 66224, most maydays crossed
one half-duplex uplink twice within 40 s, ahead of the comparison that everything waited for.

## Cause
Whether a mayday's age was known was part of its hash, so each crossed whole to bring its age. And each move, and each link that became level,
offered a caller's maydays again without asking whether the peer had had them.

## Fix
Ages have [records of their own](../maydays.md#maydays-that-were-late). Each link also remembers which open maydays the peer has sent or
acknowledged in this session. A unit keeps a mayday until it is cleared, so those are not offered to it again. A comparison still sends whatever it finds lacking.

A mover's card rode on each of its maydays, and had grown to 50 B of their 103. In seed 35 that made a flood late at 9.6 kbps. It now goes up only until one has been
acknowledged, and again while a change to it is on its way. In the test, a hundred maydays took 20,450 B before, against 13,724 for a device that never moved.

## What failed
Devices are left out, as a device lets go of a stranger's mayday once it has handed it over.

## What is left
A node on an empty disk has to fetch them all, with a signature of 66 B each on the last hop. An emptied crew now passes them to an emptied device as they come, so that hop is full from the first seconds.

It is then bound by bytes. A mayday takes 98 B there, or 124 at the head of a frame, and half-duplex 9.6 kbps delivered 610 B/s of them. So 60 s carry about 340, and the test's 400 need about 70 s.
With no framing or acknowledgments they would take 47 s. The signature is what lets the device hand the mayday on if its crew is lost again, so it stays. Longer frames were only weighed: by arithmetic they gain an eighth.

## Cost
A set of numbers for each calling start on each link, pruned every ten minutes. In the test, a caller's return with 100 maydays open brought 21,642 B down one link before,
and brings under 10,000.

## Test
`bulk::maydays_do_not_cross_a_link_again_when_their_caller_comes_back`, and `bulk::a_mover_s_card_goes_up_with_its_first_maydays_only`.

`open_deadlines::open_an_emptied_crew_and_its_device_have_their_team_s_maydays_in_a_minute` shows what is left, and is expected to fail.
With 400 maydays on half-duplex 9.6 kbps, it was late in 20 runs of 20.
