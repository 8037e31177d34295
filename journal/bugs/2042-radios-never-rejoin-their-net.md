Status: fixed

# 2042: Radios never rejoin their net after they or their relay are replaced

## Found by
The swarm on nets, with the seeds 92000103, 92000135 and 92000523.

## How it showed
A radio had a turn every second or so, and no session after 300 s.

## Cause
I logged every letter.

| seed | what went round for good |
| --- | --- |
| 92000523 | A mayday went first in each turn, in a session that the head had lost. The hello never fitted behind it |
| 92000135 | The head poured a backlog into a session that the radio had lost. The radio's resets went first, and the hello never fitted |
| 92000103 | Hellos under a stolen relay's key got no answer, where a longer hello got the proof of the new key. An answer may be no longer than its question, so I take the proof to have been too long |

## Fix
A hello to the caller goes before all else in a turn. A session that is in doubt carries only bare letters, and one reset stands for any number.
On a net an answer may be of any length, as no third party can be made to receive it.

The first two seeds now keep every promise. In the third every radio has its orders, but many are late: it floods a net of 20 while each device moves every 18 s, which is [1160](1160-crowded-nets-fall-behind.md).
Any change of timing redraws a seed, so that shows less than the test does.

## What failed
Small scenarios for the second and third rows passed on the old code, on eight seeds each. So those have no test of their own.

## Cost
A forged reset holds a session's records up until the peer's next letter.

## Test
`net_starts::a_device_whose_mayday_waits_in_a_dead_session_still_dials_its_restarted_head`. The old code was wrong on four of its eight seeds.
