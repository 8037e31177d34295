# What nets still miss

These runs are of `6c00bc3d`, unless they say otherwise.

## The field check

| seeds | `nets` | `nets-tree` |
| --- | --- | --- |
| 3101, 3102, 3104, 3111, 3112, 3115 | passed | passed |
| 3103 | passed | late: four reads of a roll call that was `behind` a moved crew, 61 s after the heal |
| 3105 | passed | late: a team and its division came back on empty disks, and the team was ready after 81 s |
| 3113 | passed | late: 4 reads with someone pending, and 13 roll calls that were not whole |
| 3114 | passed | late: one read of the tree, 29 roll calls and 5 statuses |

With the change for fades that is described below, `nets` passed on seeds 3121 to 3125. `nets-tree` passed on three of them. On 3123 a message was late in four reads, and on 3124 summaries, roll calls and statuses were.
The machine was heavily loaded during those five.

No run had a wrong answer. [1833](bugs/1833-nets-lag-after-a-move.md) stays open.

## The three scenarios

| scenario | seeds 1 to 10, with both trials below | one drill |
| --- | --- | --- |
| `net-crew-added` | one broke `converged` and `exact` | all held |
| `net-crews-merge` | one broke `exact` | all held |
| `net-team-off-and-on` | all held | all held |

## A crew whose relay dies on a shared channel

The case `crew_stays_on_a_dead_net` fails about half its runs. It stops waiting when the caller has the evacuation, and demands that all nine crew-mates have it at that moment.
The promise gives each of them 60 s, and in no order. A copy that times all ten radios was run eight times.
The last radio had the order after 30.5, 30.5, 32, 32.5, 28, 34.5, 30 and 30 s, and at most 5 s after the first. The mayday took 22 to 28 s.
In three of those runs a crew-mate came after the caller, by 0.5 to 3.5 s. So the case asks for more than is promised.

## What fills the turns

Of the swarm's seeds 96000001 to 96000080 with `--nets`, one is wrong ([2560](bugs/2560-crowded-net-leaves-a-radio-out.md)) and 19 are late. Thirteen of those 20 have modems that take 100 ms, which a quarter of all seeds draw.

| load | where the air went |
| --- | --- |
| 96000010, with 39 radios on one net | Of 178 kB in 103 s, broadcasts took 55 kB to carry about 8 kB of records, as each wave of newcomers was sent the same orders. Knocks and empty turns took 14 kB, and the standby 12 kB. About 2 kB of telemetry arrived. |
| 96000062 and 96000078, with floods of maydays from radios that keep moving | A mayday takes about 50 B on its way up, and 195 B to team-mates, before a broadcast's spare parts. At 2.4 times its length, 100 of them take 47 kB, or 19 s of a channel, and a newcomer needs them again. |
| the test of [1580](bugs/1580-roll-call-names-an-unheard-leaver.md) | In 180 s a team's net spent 66 kB on broadcasts that carried about 13 kB, and 31 kB on its crews' turns. On a crew's net, most turns went to radios that had left. |

Telemetry already gives way, and the air goes to copies. None of this shows that those nets lacked the air for the job.

## Two trials

- **A standby waits for the end of a busy head's round before it stands in.** In 96000010 it called every radio while the head was there. On four seeds each of that scenario and of 1580's, all still failed, and `delivered` had 408 and 1,601 violations, against 302 and 1,666. It was dropped.
- **A head keeps calling through a fade.** See [2320](bugs/2320-lost-acknowledgments-kill-an-idle-link.md).
