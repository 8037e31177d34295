# Few copies while a link catches up

Three pinned scenarios [passed only by luck](slack.md), so about half of all harmless changes of timing failed the gate. The `slack` example used to try other seeds, which also changes the load and the faults.
It now redraws only the losses, as a change of timing does. In 40 redraws, 33312 was late 2 times, 8529 was late 9 times and 81305 was late 3 times. Nearly all were a restarted unit that took over 60 s to catch up on half-duplex links.

## Where the air went

We logged every frame of one late draw of each, and counted records and their copies on the slowest link. At these losses a record needs 1.4 to 1.7 tries.

| scenario | record | distinct | sent |
| --- | --- | ---: | ---: |
| 8529 | a muster's cards, each way | 17 and 16 | 128 and 149 |
| 8529 | urgent receipts | 87 | 566 |
| 8529 | orders, mostly routine | 53 | 197 |
| 33312 | verdicts | 56 | 298 |
| 33312 | receipts going down | 186 | 710 |
| 81305 | callers' positions | 7 | 140 |
| 81305 | confirmations | 13 | 102 |

Copies are right on an idle link, where a loss is found only by a timeout and the air is free. On a link that is catching up neither holds. In 81305 and 33312 the upper end had nothing new to say, and took the link for idle.
But the radio was half duplex, so its copies took the air from the lower end's probes. One probe of 81305 had five tries in 19 s.

## The rule

While the lower end has yet to be level, and either end has first copies to send, each class sends one frame of copies in a second or a round trip. A long frame on a half-duplex radio shows that the peer has some.
Evacuations and maydays under 5 s old are exempt, and so is a link that loses most frames. What is known to be lost goes at once, as before.

The figures are the seconds until the slowest restarted unit was current: the mean and the worst of 12 redraws.

| | 8529 | 33312 | 81305 |
| --- | --- | --- | --- |
| before | 47.8, 70.5 | 48.8, 57.8 | 42.6, 50.7 |
| all awaited orders and all maydays exempt | 43.2, 60.9 | 38.7, 59.4 | 42.0, 51.3 |
| only evacuations exempt, and an old backlog is not pressed after a fade | 37.9, 44.8 | 31.5, 48.1 | 40.3, 47.9 |

The cost is that a routine order, a cancellation or an old mayday that is lost on such a link waits until that is known, or for a second.

## A second look

With that rule, 33312 was late in none of 40 redraws, and 8529 in 3. In the worst, fades took a third of the time, and a log of its frames showed four more wastes. These are the same figures for 8529, on a later commit.

| | mean, worst |
| --- | --- |
| the rule alone | 44.1, 70.5 |
| and a muster's card does not go again in the roster's class, or back to where it came from | 41.0, 70.6 |
| **and no advert or critical event rides again, and the ancestors' copies lead one frame in 4 s until we are informed** | **37.0, 60.3** |
| and a mayday is exempt for 1 s, not 5 | 36.6, 51.7 |

Twelve draws leave each mean uncertain by about 3 s. The last row is out, as it takes copies from new maydays for little. The other two scenarios did not change.
One waste is left. For up to 3 s after a long fade, a sound link still counts as one that loses most frames, and sends each record three times.

## Two later failures

**The rule had cost time on long links.** With 600 ms of delay and 7 s between outages, a lost answer is not known to be lost in time. So there the peer's being busy no longer spares our copies. Only our own first copies do.

| the scenario of K25, 60 seeds | mean, worst |
| --- | --- |
| no sparing | 40.9, 51.5 |
| the rule as it was | 42.8, 66.9 |
| copies each second, however long the trip | 40.9, 56.3 |
| **not for the peer's sake on a long link** | **39.9, 52.1** |

**A level link can starve too.** In 66224 a division sent 188 maydays 520 times, and a critical event waited 56 s for its first copy. So a link is now also sparing while more than 16 critical events have yet to go.
In six draws, the slowest event took 37 to 67 s before, and 36 to 47 s after.

## A third look

81305 was by then late in 6 of 40 redraws. Its round trip is 1.6 s, so the upper end was exempt from sparing, and filled its half of the air with copies: in one draw it sent 11 callers' positions 213 times on one link.
A crew's first probe meanwhile took 17 s to cross, behind 19 old maydays. These are the seconds until the restarted team was current, in 20 redraws. The standard error of a mean is about 0.8 s.

| | mean, worst | late |
| --- | --- | ---: |
| before | 41.9, 52 | 3 |
| two copies of a record at a time while the peer is busy, none of a caller's position, and no ranges filled in | 38.3, 47 | 0 |
| that with no copies at all | 39.6, 45 | 0 |
| and on level links too | 40.2, 48 | 4 |
| the second row, with four copies of a question or an answer, and the second of those or of a card not spared | 37.9, 49 | 0 |
| and questions take turns with old maydays and critical events | 37.3, 43 | 1 |
| and they and their second copies go ahead of those | 36.8, 42 | 1 |
| and readings don't fill up other frames | 36.6, 41 | 0 |
| **and two copies of an old mayday** | **36.1, 43** | **0** |

Only the second row's gain is beyond chance by itself. With old maydays taking turns with questions, so that no comparison can starve them, 1 of 60 redraws of the two scenarios was late. The two late draws near the end were [2344](bugs/2344-capabilities-pass-for-a-move.md).

A command's age counts as an answer too. In one draw of 81305 a crew had a notice from a radio, with no age, and the age then had only four tries to reach another radio in the 2.5 s that were left of its wait. That made a [needless repeat](bugs/K32-needless-repeats.md). With this rule, none of 24 redraws was late.

Giving held-back critical events one frame in four gained nothing, and nor did sparing the copies of notices on a level link. 8529's mean fell only from 38.5 to 37 s: in its worst draws, fades take about a third of the minute.

## What is left

Just before those two changes, 60 redraws of each had 33312 late in none, 8529 in 3 and 81305 in 3. The aim is 1 in 100, so the last two still have too little slack.

We expected to restore the limit on asking again for confirmations, and found it already back.
