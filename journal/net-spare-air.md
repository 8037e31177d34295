# What goes last on a net

## The problem

Three kinds of traffic took air that orders needed, and no one was waiting for any of them.

- **The division's roster.** A division of 2,000 was ready after about 85 s, most of it spent on cards ([1130](bugs/1130-division-on-nets-is-slow-to-start.md)).
- **Routine traffic.** With no readings at all, a crew's net of ten was 39% busy. Summaries took 11% of a crew's net at 3.5 kbps, and 14% of a team's.
- **Whole telemetry.** In crews of 20 at 9.6 kbps, turns were full of old readings. They were then too long to go twice, so a device could lose five in a row and show as absent.

All figures are from the simulator, with every frame logged. Each is one run unless it says otherwise, and single runs vary much.

## The roster

A device that has never moved is listed in the right crew without its card. So the cards of such devices in *other* strike teams can wait, and no order, receipt or mayday depends on them.
They are now a section of their own, and wait in a set outside the outbox. A flag in the word says that some are to come, and a read of those teams is `stale` until they have been compared.

I first meant to queue them in the archive's class. That needed changes to the fence, to the outbox and to the broadcasts, and gave a head no way to keep its children in step. Feeding batches needed none of those.

| `1x40x5x10` | ready, s | has the other teams' cards: median and last, s |
| --- | ---: | ---: |
| before | 82 and 88, in earlier runs | the same |
| cards last, and ready without summaries | 39 | few had them at 100 |
| with batches to a crew before its devices are level | 53 | 96, and not all at 102 |
| as the second row, with shorter cards and a batch always queued | 34 | 70 and 93 |

These runs were before the net's roll call and its transfers. In the last, one device lacked a crew-mate's presence at the check.
Once devices rested, 21 did. A device was told nothing of who is present while many cards were queued for it, which had been harmless while it was not ready. During a long roster it is now told, and does not rest. That run then kept every promise.

**Cards were 13 B, and need only 8.** A quarter went in full, at 25 B. I guessed that their versions differed, sent those, and gained nothing. They differed in whether they keep the start that set their capabilities.
With that and a batch always queued, `1x20x5x10` had its cards after 50 s at the median, where it took 66.

A crew that had part of the roster searched for the rest at 5.6 B a card, and each crew did so by itself. So a range that differs is now sent whole, in one broadcast.

## Routine traffic

| a crew's net of ten, with no readings | busy | a device sends, B/s |
| --- | ---: | ---: |
| before | 39% | 38 |
| fewer summaries and comparisons | 37% | 36 |
| with the roll call, transfers, and devices that rest, on two seeds | 26% and 29% | 20 and 22 |

The target was 15%, and it is missed. Idle calls take about 5%. They can't be rarer, as the standby takes 1.8 s of silence for a dead head, and a mayday needs a door. Turns every 15 s, with their acknowledgments and presence,
take most of the rest, with notices, summaries and the probes of the standby. A device's own share is now 0.7%.

A rest took more than a longer wait in the scheduler. Four timers assume that a link is confirmed every few seconds, and I missed the one by which a device begins to look for another crew. Devices then kept turning to the standby, and the net was 32% busy.
A lost knock also ended a rest, so that the first position waited for the whole 15 s. The test found that.

## Slow nets

On a crowded net a turn now takes at most eight whole events of a device, and old telemetry gets one frame at the end of a round. Routine turns are up to 15 s apart, and a missed one has room for two copies.
These were measured only together, and with the roll call and transfers.

| every promise kept | before, on one seed | with the roll call, transfers and rests, on that seed | now, on three |
| --- | --- | --- | --- |
| crews of 20 at 9.6 kbps | no | no | two |
| three crews on one channel | no | yes | two |
| 3.5 kbps | no | no | none: see [3440](bugs/3440-long-range-picture-is-late.md) |

## What failed

| idea | finding |
| --- | --- |
| summaries gather for 18 s on a quick net | A change late in the quiet minute then missed the check, in a seed of the swarm. It would have saved under 2% of an idle net |
| only the totals count as news | A crew held the final totals marked as changing, and passed them on after 45 s. It is now told when they settle |
| the caller works out who rests, from the lengths of letters | Receipts and probes kept waking everyone, and the net was 31% busy. The station now says so itself |
| rests on a crowded net | A knock is slow there. At 3.5 kbps, 201 reads had a device as absent, against 37 |
| old telemetry only in rounds that have nothing else | Three crews on one channel have room for it, but hardly such a round. Two seeds of three lost whole events |
| the first probe for other teams' cards is split | With 30 cards that is two probes of 84 B from every device, whether or not any differs |
| a crew's readings wait for its first comparison | The readings then missed the minute of [3342](bugs/3342-new-relay-has-little-slack.md), on four seeds of four |
| a new relay does not wait for the stolen one's rounds | It never hears them, so nothing changed |

Signing an added unit's enrolments as one batch was not tried.
