# Why a division on nets was slow to start

## The problem

When `1x40x5x10` starts at once on nets, each device needs 2,000 cards of 13 B. A crew's net carries those in nine broadcasts, which take 50 s, and the median device was ready after 73 s.
But `ic` waits for the last one, which took over two minutes ([1130](bugs/1130-division-on-nets-is-slow-to-start.md)). I logged when each node became ready, and then every letter of the last crews.

## What the last ones were stuck on

| cause | evidence |
| --- | --- |
| A device that is slow to open its session gets slower. It needs about five turns, and once the broadcasts begin it has one in six seconds | Three devices had no session for over 30 s. Each was then sent by itself what it had missed |
| A device whose acknowledgments are lost a few times is sent those broadcasts again | One lost five turns in a row, and was sent cards by letter for the next 35 s |
| With so few turns, a device takes its head for lost, and turns to the standby | 39 did. One that came back after 3 s then needed 80 probes to find the cards that had been dropped from its queue |
| A verdict is held until the cards have crossed, and then tells of differences that are gone | All of a crew's cards had come after 33 s. Its devices then searched every range, and the last was ready after 68 s |
| A station's acknowledgment outgrows its turn | It said nothing for the rest of the run. [That mend](net-rejoin.md) was already written |

## What we chose

- A broadcast of many cards waits for up to 5 s while any station is still joining, or has missed two turns. That loses no time, as a latecomer would need all of it again.
- A node that has gained over 48 cards since it sent a probe asks about the same span again, and does not search it. This holds on private links too.

Each figure is the second at which `ic` was ready, in one run of `sim`. The small shape has four seeds.

| | `1x40x5x10` | turns to a standby there | `1x8x5x10` |
| --- | ---: | ---: | --- |
| before | 141 | 39 | 66, 58, 71, 60 |
| with the mends for a returning crew | 127 | 38 | |
| with those and the wait | 99 | 9 | |
| with the wait alone | | | 64, 45, 70, 54 |
| with the wait and the second probe | | | 50, 43, 49, 51 |
| all together | 91 | 13 | |

## What failed, or was only weighed

- The wait alone did little for the small shape, whose roster takes two broadcasts. That is what showed the outdated verdicts.
- A net's period leaves out its caller's bursts, so its timers are too short during a roster. Adding them would also slow each failover, and the wait removed most of the need.
- A crew could be ready before its devices have the whole roster. That weakens a promise, and leaves the air as full.
- A card could be two or three bytes shorter. That would help the median, and not the last.

Crews of 20 gain little: `1x3x5x20` took 101, 76 and 75 s, and now takes 91, 76 and 67. That was not traced. The full incident has 20 times as many crews to be unlucky, and was not run.
