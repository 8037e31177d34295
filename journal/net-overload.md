# Why a busy net did not recover

## The problem

After a head returned to a busy net, its devices lacked orders for minutes ([bug 1550](bugs/1550-nets-that-do-not-recover.md)). The load was 60 orders a minute. At 150 B each, and three times that on the air,
they need a fifth of the channel, so this was a collapse and not a lack of air. I logged every transmission with its items, every change of upstream with its reason, and how often each order went out.

## What the logs showed

| cause | evidence | mend |
| --- | --- | --- |
| The standby took the head's wait for its own round as silence, and called every child. | Two minutes after the return it still took 1,260 B/s, the head 870 and all devices 300. | Its own rounds don't count, and it waits three times as long for a head that is crowded or knows of it. |
| Two long bursts began together, and each call voided the other's. | Their frames alternated for 2 s. | The higher id waits. |
| A child counted copies of the standby's call, so one round could make the head seem silent. | This was read from the code. | It counts rounds. |
| Children left a head that was only slow to confirm their link. | One run had over 25 turns to the standby while the head was calling. | While both ends hear each other, the link has 45 s. |
| The standby kept every order in reserve, as each new one put off the lapse of all. | Its first broadcasts held little but orders that the devices had. | Each lapses by itself. |
| Stale probes and readings went on going to a former upstream. | They filled whole turns, again and again. | They are dropped. |
| A question waited so long for its turn that the order had come, and it was sent again. | The head sent each order 2.2 times. | It remembers 25 s of acknowledgments. |
| Each child that came back found the same orders by a comparison of its own. | One order went to five, then three, then three more. | An order that is broadcast goes to all who are catching up. With the row above, 1.6 times. |
| A request for a missing order was ignored while any order was queued, which was always. | An evacuation took 75 s. | A crowded net queues it. |
| The highest issuer's notices always went first. | A team's waited 100 s. | The oldest backlog goes first. |
| A crew's knocks during its outage counted as collisions. | It first spoke 9 s after its return, and took a detour meanwhile. | It forgets them. |
| Events that were 10 to 30 s behind when a long outage began were dropped after three minutes. | One of four runs of four teams had this. | They are kept through it. |

## Figures

These are seeds that broke a promise, and in brackets the mean of each run's p99, in seconds, until an evacuation was applied. The crew has 11 devices, and its head is cut off for 59 s.
Each row adds to the one before, and no change was measured by itself.

| | 30 orders a minute | 60 a minute | 60, and 11 more devices |
| --- | ---: | ---: | ---: |
| [the earlier mends](net-rejoin.md) alone | 7 of 8 (41) | 8 of 8 (some never) | 5 of 5, with 4,560 violations a run |
| one caller, and fair issuers | | 5 of 5 (63) | 5 of 5 (72) |
| and each order sent once | | 5 of 5 (43) | 5 of 5 |
| `c3fc01b0` | 1 of 8 (14) | 3 of 8 (29) | 8 of 8 (38), with 480 a run |

The one failure at 30 a minute is one notice that was 0.4 s late. So the test of that load has little slack.

`1x40x5x10` on nets, with 2 teams, 10 crews and 20 devices cut off for 300 s, was run once on each of these. Times are p99 in ms.

| | promises | applied | confirmed | mayday |
| --- | --- | ---: | ---: | ---: |
| the first targets | | 1,500 | 5,000 | 6,000 |
| `9f440dfe` | four broken, by 17 late results | 3,417 | 10,002 | 9,159 |
| the third row above, which is `e1b25fcf` less two small changes | all held | 3,003 | 36,003 | 10,916 |
| `c3fc01b0`, which also has the mends for a slow start | all held | 2,602 | 7,305 | 8,928 |

**No target is met.** The last run's medians are 582, 3,035 and 2,761. Of the swarm's first 40 seeds on nets, 5 were wrong and 12 late at `9f440dfe`, and 1 is wrong and 11 late at `c3fc01b0`.
Seeds 2, 14 and 28 are newly late, and were not traced. In one run of four teams that I traced, the tail was crews that have just returned, where an evacuation waits behind 20 earlier ones.

## The test on a shared channel

`devices_of_four_crews_on_one_slow_channel_show_as_present` failed at a key-up of 150 ms, where a head has the channel once in 9 s. A device then has six tries to prove itself present, or fewer.

| | seeds that fail |
| --- | ---: |
| the earlier mends | 4 of 20 |
| my first mends for two callers, with which a head that is left out waits longer | 11 of 20 |
| such a head really takes the last door | 7 of 20 |
| a head learns of another from its stations' turns | 6 of 30 |
| a routine turn in every round, and fewer doors | 5 of 30 |
| half of each turn is kept for a second copy | 3 of 40 |
| `c3fc01b0` | 1 of 20 |

The third row was a plain bug. The head moved the round's end up to the last door, and any station's next frame moved it back. It then began at the same moment as the caller that had been named, and the two collided,
in one run for a minute. Its children went off to other nets meanwhile.

## What goes first

The load is that of `an_overloaded_net_carries_evacuations_their_receipts_and_single_maydays_first`. Times are in seconds: the mean of the medians, and the slowest of all runs.

| | seeds | applied | confirmed | another device's mayday |
| --- | ---: | ---: | ---: | ---: |
| `9f440dfe` | 2 | 7.3 / 60 | 20 / 103 | 20 / 46 |
| doors kept for maydays, and all the above | 4 | 6.6 / 30 | 16 / 107 | 9.6 / 39 |
| and a roll call for every evacuation | 6 | 1.5 / 36 | 6.2 / 50 | 8.9 / 30 |

An order counted as new only for a station that had lately been without any. So under a backlog of notices no evacuation cut in or had its roll called, and receipts waited for turns that were 14 s apart.

## What failed

- I expected one caller to be enough. With one, every seed was still late, as each order went out twice or more for a few stations at a time.
- Putting all maydays that are not of a flood ahead of notices stopped notices for 80 s, when ten devices each had several. Only three go ahead now.
- Filling each broadcast with a flood's maydays starved the last of the four summaries. Two frames are now kept for the roster.
- A flood of 130 maydays at 9.6 kbps still reaches team-mates late. Each takes 139 B with its signature, where the deadline allows 60 B and its text.

## What to try next

- After a change of upstream, the devices' probes take 100 to 300 B/s for a minute, and find little.
- A head that returns sends its children the orders that the standby has already given them.
- A broadcast takes 2.4 times its length. Asking how many parts each station lacks would, by arithmetic, bring that to about 1.7.
