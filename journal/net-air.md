# Where a net's air goes

## The problem

[The first working protocol](turns.md) kept its promises only for crews of ten on a fast radio. Crews of 20, 9.6 kbps, a slow key-up or voice each broke one, and a full division took five minutes to start.
I expected overhead and repeats to be the cause, and began by logging every frame with its items.

## The account

These are B/s of a crew's net of ten, which carries 2,500, with an evacuation every 15 s. A key-up counts as 25 B. Each column is one net for 140 s. The second is from the first build of the new design.

| | before | after |
| --- | ---: | ---: |
| the devices on the air | 552 | 627 |
| of which readings | 58 | 95 |
| of which probes of comparisons | 33 | 41 |
| of which receipts | 14 | 15 |
| the head on the air | 660 | 697 |
| of which summaries, before copies | 110 | not split out |
| of which presence, before copies | 27 | 17 |
| of which bare acknowledgments, before copies | 34 | 53 |

So a device's turn is four fifths key-up and headers. The larger loss does not show here: a turn of 81 ms usually held 39 ms of sending, and no one else could use the rest.

**The redesign did not make a quiet net quieter.** An idle crew's net was busy for 38.5% of the time, and now is for 41.6%, where the target is 15. Routine turns every 3 s and their acknowledgments are most of that.
Giving an idle station fewer was not built. What the redesign changed is how much a net carries when it has work.

## What was built

| change | why |
| --- | --- |
| 16 sizes of turn, chosen from the station's backlog | there were four, and the usual one was half empty |
| one broadcast for all that is shared, in sections | each frame spent 58 B on ten stubs, or 108 on twenty, so a mayday of 170 B did not fit one |
| as many parts as the measured loss calls for | each loss cost a turn to learn of it, and a letter for each station |
| a long burst goes to the radio a few frames at a time | an order waited for all of it, and a queue of 1,500 B dropped the end |
| stations get as much air as the caller | my first long broadcasts took four fifths of the time, and maydays and moves waited to go up |
| only an evacuation cuts in on a crowded net | each newcomer's backlog of notices cut in, with five copies |
| children stay with a head that is only crowded | they turned to the standby, on the same channel, and doubled the load |

Asking each station how many more parts it needs, as NORM does, was only weighed. By arithmetic it saves an eighth of a long broadcast. Acknowledgments of 10 B in place of 17 would save a twelfth of a turn, and were not built either.

## What each step gave

The first four columns are p99 of `applied_ms` on two teams of five crews, each from one run with 12 evacuations. A star marks a broken promise. Single runs vary by a factor of two or more, so only the large steps mean anything.
The last is seeds 1 to 100 of the swarm on nets, on a fixed tree. No change was measured by itself.

| | crews of 10 | crews of 20 | 9.6 kbps | key-up of 150 ms | wrong, late |
| --- | ---: | ---: | ---: | ---: | ---: |
| before, from runs with 20 evacuations | 1,100 | 11,000* | 12,000* | 12,000* | 8 wrong, and 22 only late |
| sized turns, and one coded broadcast | 2,347 | 3,209 | 5,100 | 13,467* | |
| the loss taken from missed turns | | | | | 6, 26 |
| equal air for stations, and less haste | 893 | 1,348 | 2,226 | 7,763* | 3, 22 |
| all but the last changes to doors and shared channels | | | | | 2, 26 |
| `acf2da4d` | 973 | 1,217 | 5,714 | 5,672 | |

## The roster

| on `1x40x5x10` | not ready after 120 s, of 2,242 |
| --- | ---: |
| before | 115 |
| the new broadcasts | 297 |
| with more parts | 241 |
| with verdicts held while cards are in flight, and comparisons at all tiers at once | 402 |
| with room kept for the net key, and an acknowledgment that names old broadcasts | 40 |
| with [an overtaken key](bugs/1320-overtaken-net-key.md) kept | 13 |

I blamed comparisons for three of those rows. Only a count of the cards sent to each station showed the cause. The net key went in a letter only if there was room left, and a station that lacked the roster
always had full letters. So it could join no broadcast until it had been sent everything by letter.

## Other wrong guesses

- I took the loss from the sessions' estimates. Those count a letter that went twice as one frame, so they read 20% or less for 30%, and orders went with too few copies.
- Cutting the last turn of a round to fit gave the same station the short turn every time. The test of the scheduler alone found it.
- A station took any turn that was shorter than its wish for a roll call's, and then asked for no more. The call now says which it is.
- I expected efficiency to clear the swarm. It cut the wrong runs by three quarters, and left the late ones. Many of those offer more than any design could carry, such as a move for each device every 18 s.
  Others miss a deadline by seconds, and most were not traced.

## What to try next

1. A detour through the standby costs each device its own gaps, adverts and comparison, and the same again to come back. Under repeated failures a crew then waits 20 s for an order.
2. A station that misses a broadcast of a backlog gets it by letter. More parts of the same code would serve it sooner.
3. Heads that share a channel still overlap when the delay or the key-up is long.
