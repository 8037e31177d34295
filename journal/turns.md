# Turns and broadcasts on a net

This is the second protocol for shared nets. [The first](nets.md) was lost. [docs/dev/nets.md](../docs/dev/nets.md) says how it works.
Its turns and broadcasts were [later rebuilt](net-air.md).

## The air-time budget

A net carries 2,500 B/s. A frame costs 28 B and a header of about 9, and a turn adds a key-up of 10 ms and a gap of 12. So a short turn takes 53 ms, a medium one 81 and a full one 124.
The first three rows are arithmetic. The others are from a log of one net of each kind, over 100 s of `1x4x5x10` with an evacuation every 15 s, early in the work.

| share of the time | crew of 10 | team of 5 |
| --- | ---: | ---: |
| a routine turn for each station, every 3 or 1.2 s | 27% | 34% |
| calls, about 1.5 a second | 9% | 9% |
| an evacuation: five copies, and the turns for its receipts | 9% | 12% |
| measured: the head on the air | 25% | 23% |
| measured: its stations on the air | 31% | 35% |

A division's roster is 27 kB, which is 11 s of a whole net before any loss. That, and not the steady load, turned out to be the limit.

## Choices

| question | chosen | weighed, and not built |
| --- | --- | --- |
| how a broadcast is acknowledged | a stub of 5 B makes it a frame of each addressee's session, so outboxes, replays and fates needed no new code | a stream of its own, with a second kind of acknowledgment |
| what goes in it | compose for each station, and merge the frames that are equal | one composer for all, which would have to repeat every rule of who gets what |
| who may have sent it | the stub's tag | a signature of 64 B, which costs more up to 12 stations and proves no freshness |
| its age | the net key's age, tied down by the frame that gave the key | the acknowledgment's stamp, which wraps in nine minutes |
| two callers | hand over by name, for a standby and a second head alike | a long turn that the head lends its standby |

## What each change gave

These are p99 in ms on `1x4x5x10`, seed 1, with 12 evacuations and 25 maydays. Each row is one run, and adds to the one before. Runs that differ only in seed differ by up to 70% in the first column, so small steps show nothing.

| change | applied | confirmed | mayday |
| --- | ---: | ---: | ---: |
| first run: only a session's first order cut in, by a slip | 4,951 | 8,692 | 5,222 |
| every new order cuts in | 2,037 | 6,788 | 5,414 |
| absent after 9 misses and not 6, shorter bursts, and no turn taken twice | 1,954 | 5,724 | 9,755 |
| a team's standby no longer answers in the session of its private link | 1,197 | 4,788 | 5,254 |
| turns for answers only where they are worth one | 1,121 | 4,852 | 6,585 |
| receipts and maydays twice in a turn, and urgent knocks first | 1,003 | 3,630 | 6,999 |
| at `5228041b`, seed 1 | 1,028 | 4,262 | 4,182 |
| seed 2 | 1,735 | 5,471 | 4,371 |
| seed 3 | 1,095 | 5,165 | 5,293 |

The price was in positions. Their age at p99 was 13 s in the first run, and is 25 to 29 s now, as roll calls put readings off. A device sends 60 B/s. With no events, but the default orders and moves, a crew's net is still busy for 37% of the time.

## The roster

| design, on `1x40x5x10` | nodes not ready after 120 s, of 2,242 |
| --- | ---: |
| broadcasts of one frame, each again to those who lost it | 1,229 |
| 3 kB at a time in RaptorQ parts, twice over, and less presence | 315 |
| and verdicts held while cards are owed | 497 |
| but not those that a device's own card waits for | 395 |
| and no presence to a device that lacks the roster, and a longer period meanwhile | 115 |

Sending the next 3 kB after one turn each, and not two, was built and withdrawn: devices went unconfirmed for so long that they turned to the standby, which then sent the roster too.
It is not enough yet. [Bug 1130](bugs/1130-division-on-nets-is-slow-to-start.md) has what is left.

## What went wrong

| what was seen | cause |
| --- | --- |
| a quarter of the long broadcasts seemed lost, where arithmetic said 1% | the frame's timeout ran out before the station's turn |
| a backlog of orders went out once for each station | each composer chose its own next order. They are now given one list |
| some nets stayed with the standby, and one of two heads fell silent for good | a busy caller that had missed another's calls left it no pause. The test of the scheduler alone found it |
| ten movers took a minute to be served | their odds of knocking stopped at one in three, with two doors |
| a device never got an open mayday | while broadcasts had a backlog, nothing took a record that only one station lacked |
| a device never dialled its restarted head | its doubled receipt filled every turn |

I expected carrier sense and hidden stations to be the hard part. Under 1% of the time is lost to collisions. Nearly every fault was one kind of traffic starving another.

## A test that assumed carrier sense

`crews_that_share_a_channel_find_it_busier` wanted four nets on one channel to be over three times as busy as one. With turns they are 2.8 times, as they send less when they share.
We first divided by what a device sends, and got 2.999: that was the wrong measure, as it leaves out the heads. The test now divides the channel's use by all that one net sends in the same run.
That is 0.99 for a net by itself and 3.89 for four. The scenario and the factor of three are as they were.
