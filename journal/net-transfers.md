# One transfer for all who are behind

## The problem

A long broadcast went once, with spare parts, and was then forgotten. [3360](bugs/3360-last-mover-on-a-net-is-late.md) was one result. A trace of every transmission on its seed 19 showed these causes.

| cause | evidence |
| --- | --- |
| A station that was one part short lost the whole broadcast. | One mover missed two broadcasts of 22 orders, and then had them by letters, two at a time, for 35 s. |
| To make that rare, a broadcast had many spares. | 14 parts went as 35 frames. The losses alone call for 20. |
| An order that cut in destroyed it. | All of it went again. |
| A backlog for one station went by letters. | A cancelled order with its words fills most of a frame, so letters were half empty, and only seven may be under way. |
| Each mover handed in the same orders of its old division. | Three movers sent the same 5 kB, which took most of the air from 35 s after the move until after 60 s. |

The journal had blamed late probes for the letters. They were the lesser cause.

## The design

- **Stations say what they lack,** in six bytes of their turn. That is not authenticated, so it can only waste air, and 200 parts end a transfer.
- **Delivery still rests on the session.** A transfer is one frame of each listener's session, which is held until it is acknowledged. So nothing that `ready` rests on has changed.
- **Three can be under way,** so that the next begins while a straggler finishes the last.
- **A latecomer does not join one.** Each station's share is composed from its own outbox, and its stub is inside the block. To join, it would need a stub afterwards and a share that is the same for all. With blocks of 3 kB it loses only a few seconds.
- **A frame's age is judged from its first part.** Otherwise every order of a transfer that had waited for a roll call came with a loose age, and cost a question and an answer.

## What each part gains

These are in the simulator, with the roll call already in. Each figure is the seconds until the last of three movers is level, as the mean of the seeds of 3360's scenario. The run ends at 70.

| | seeds | last is level | worst | seeds that broke a promise |
| --- | --- | ---: | ---: | ---: |
| spare parts, as before | 13 to 20 | 51 | 70 | 3 |
| transfers | 13 to 20 | 47 | 70 | 3 |
| and a lone station's backlog goes as one | 13 to 20 | 42 | 56 | 1 |
| and cancelled orders' words are offered to all who are behind, and not sent twice | 13 to 20 | 40 | 50 | 1 |
| and one courier, and verdicts ride in the transfer | 15 to 20 | 38 | 43 | 0 |
| and no waits for a group or for stragglers | 15 to 20 | 36 | 43 | 0 |

The transfer alone gains little, as the air that it saves went to the other causes. Alone, with 30% loss, it takes under 1.65 frames for each part with one listener, and under 1.95 with ten.

Without the waits, a division of 300 started in 29 s against 30, and a reassigned crew was level as soon. So they are gone.

## What the pinned tests then found

| test | cause | mend |
| --- | --- | --- |
| an added crew | A lost net key goes again once no frame is awaited, and a held frame always was. That radio could read nothing for 40 s. | Held frames don't count as awaited. |
| the same | A card to a resting device was lost, and found 15 s later. The caller's word waited for it. | Such a device is given a turn. |
| 3360, seed 7 | A mover made no knock for 30 s, by luck, as rounds were 4 s apart. | It takes the first good round after 5 s. |
| 3360, seed 2 | Two movers' knocks collided three times, so they came 15 and 24 s after the first. Its old orders then took half of their air. | The courier waits for the others, for 20 s at most. |

Each change redraws the losses, so a seed that passes afterwards does not prove its mend. In one run of 3360's 20 seeds, before the last mend, the last mover was level after 37 s on average and 53 s at worst. That is little slack.
A round after a long burst has four doors, though its length has earned seven. Giving it those is the next thing to try.

## Figures

These are means over seeds 9101 to 9103, before the last mend, with the net's roll call and the thinner routine traffic. They are the 99th percentiles of evacuations to everyone, in seconds.

| scenario | applied | confirmed | also | promises |
| --- | ---: | ---: | --- | --- |
| a crew of ten joins a division of 200 | 1.6 | 3.0 | its radios are level in 38 at the median, and the last in 45. One seed of the old code had 44 and 61 | kept |
| radios and crews return to 20 evacuations | 3.7 | 6.8 | they have those in 9 at the median, and 13 at worst | kept |
| a shift change | 1.3 | 3.0 | the slowest radio takes 10.5 and 12.7 | [late](bugs/3400-a-shift-change-on-nets-is-late.md) |
| calm, on modems that hold one frame | 1.8 | 3.5 | seeds 1 to 3 of an earlier build had 1.3 and 3.5 | kept |

## What failed

- First parts for a loss a fifth lower than the estimate: the last mover was level in 40 s, against 36.
- Broadcasts while one or two stations are still opening their sessions: no gain on four seeds of a reassigned crew.
- Saying what is lacking only in what a turn leaves over. Those who are behind fill their turns, so they seemed silent. A turn of 100 bytes or more now says it first.
- Taking a repeated question for missing orders at its word. It arrived with the acknowledgment of the 21 orders that it asked for, and they all went again.

## What is left

A reassigned crew of ten is not level in 25 s. Its orders, maydays and cards are one transfer of 3.5 s. The rest is steps, each of which needs two or three rounds for ten stations at this loss. In one trace:

| step | seconds |
| --- | ---: |
| until a knock is heard | 7 |
| hellos, welcomes, first letters and the net key | 10 |
| an evacuation's roll call | 5 |
| the transfer | 4 |
| verdicts, the receipts that they call for, and their acknowledgments, with another roll call | 10 |

Two planned parts were not built. A newcomer's stock in its first letter would save the probes' second round, but the first probes and its word of arrival already bring most orders.
Turns for expected movers would save the knocks, but the reassignment must then reach a crew that is not its target, often in another division.
