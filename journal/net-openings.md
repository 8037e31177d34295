# A newcomer's first turns

## The problem

A radio that comes to a net needs a knock, a hello, a welcome and a first letter before its card is known, and its probes before it is sent anything.
Each step took a round, and got through about two times in three. A crowded net's rounds last 2 s at 20 kbps, and up to 7 s at 9.6. So one mover needed 24 s from its first knock to its session,
and a radio that moved every 18 s could go unheard for over a minute ([1580](bugs/1580-roll-call-names-an-unheard-leaver.md), [2043](bugs/2043-a-crew-that-arrives-misses-the-minute.md)).

## What the logs showed

I logged every call, turn and letter, and changed what the logs blamed.

| cause | evidence | mend |
| --- | --- | --- |
| A handshake's steps were a whole round apart, with a long broadcast in between. | A crew came in over 20 s, and its roster went three times. | Until a station has asked for the roster it goes first, for ten turns at most. Bursts are short meanwhile, and turns that can wait do. |
| A turn that followed a miss was too short for a hello. | Three turns in a row held nothing. | Those turns have two frames, so a hello goes twice. A welcome goes three times. |
| Ten newcomers all knocked at their first doors, twice each. | No one was heard for 11 s. | A newcomer assumes five rivals from the start. Once two of a crew are heard, the rest are offered turns. |
| Routine turns went ahead of those who were catching up. | One waited 7 s for its next turn. | On a crowded net they come every 7 s, and a station with more to say gains 3 s in the queue. |
| Each change of the period was an advert to every device. | Adverts were a fifth of the bytes of a head's letters. | A device is told only when it has halved or doubled. |
| A station that had left got nine more turns. | | Three misses are enough once its card has come from another crew. |
| A mayday waited for a roll call to end. | 4 s after its station was heard. | It ranks with the roll call. |
| A guest waited out its dead parent's timers before it attached. | 8 to 25 s with an open session. | A relay counts as dead once the radio has left its net. |

The patch that an earlier round had left out is in, but for its letter that took an evacuation past the wait for a group.
Its one failure had the symptom of [2320](bugs/2320-lost-acknowledgments-kill-an-idle-link.md).

## What failed

- Letting summaries gather for 20 s on a crowded net, and not 10, gained nothing: a reassigned crew was level after 39 s, against 33 s, on five seeds.
- Dropping a station that had left from the roll made its crew-mates' arrival invite it again, in every round. It is marked absent instead.
- With routine turns 7 s apart, adverts that waited to ride on acknowledgments kept an idle net counted as crowded, and an added radio `stale`. They now wait only while stations queue for the air.
- Without the wait for a group, the results differed by no more than the seeds do, so it stays.
- The short rounds alone did not help a reassigned crew (49 s against 44 s). They halved the violations of constant movers.

## Figures

| | before | after |
| --- | --- | --- |
| the swarm's fresh seeds 95100001 to 95100080, with `--nets` | 3 wrong, 18 late | 1 wrong, 17 late |
| `net-crews-merge`, on eight seeds | some still catching up | none |

The swarm was run before the last few mends. Its wrong seed, 95100069, was wrong before too: a division's maydays stay `stale` after one post retires its only team and the other moves a crew out. It was not traced.
