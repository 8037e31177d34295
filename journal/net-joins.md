# Joining a net, and coming back to its head

## The problem

An added or reassigned crew missed the 60 s ([2043](bugs/2043-a-crew-that-arrives-misses-the-minute.md)). So did a head that came back ([1550](bugs/1550-nets-that-do-not-recover.md)).
A review blamed the comparison's round trips, and proposed sending a newcomer the whole section with a mark. I logged every letter with its items first.
An empty device's first probes already ask for everything. The air went elsewhere, so that proposal was not built.

## What the logs showed

| cause | evidence | mend |
| --- | --- | --- |
| A station joined broadcasts only once it had acknowledged the net key. | Each of ten got the same eight orders by letter. | The key goes three times, ahead of the broadcast. |
| They arrived over 20 s. | Ten enrolments and five maydays went three times. | The first wait for the rest, for 9 to 15 s at most. |
| Each dialled the standby in its second turn. | That made turns of three frames, and rounds of 2 s. | The first hello waits until the child is level, or 60 s. |
| Ten knocked at one to four doors. | One radio needed 30 s to be heard. | There are up to 14 doors until 28 have brought no one. |
| A mover's last turn on its old net made the new head wait for that caller. | It stood idle for about 1 s after each round. | A caller that was never heard is dropped when it lets a round go by. |
| A probe overtook its sender's own card. | The card went twice, and drew a question for later cards. | The card goes first. |
| A roll call shut out those who were catching up. | A crew waited 11 s to repeat a hello. | It puts off only routine turns. |
| A station wished for three frames because of what it owed the other caller. | A turn of 530 ms held 41 B. | Only what this turn could have taken counts. |
| An evacuation cut short the broadcast of the notice before it. Once acknowledged, it lent that notice no priority. | It was confirmed after 65 s. | The notice keeps it until the evacuation is confirmed, and what is cut goes again at once. |
| A standby dropped its children when the head was heard, before that had any session. | An evacuation went to one device of 20. | It still sends evacuations, and on a crowded net nothing else. |
| A head back from an old disk passed on all that was new to it. | Three orders went seven times. | What a probe shows the device to have is dropped, and an offered order goes once. |

Smaller ones: orders are probed leaf by leaf at once, verdicts ride on their records, a device attaches in its first letter, and a lost turn is repeated with room for two copies.

## Figures

Each is four seeds of `sim`. The crews' head is dead for 70 s. Times are each run's slowest evacuation, in seconds.

| | before | after |
| --- | --- | --- |
| an added crew, on `1x3x5x10` | 1 fails | none |
| a reassigned crew, on `2x2x4x10` | 3 fail | none |
| crews of 20 | 53, 34, 50, 66 | 20, 15, 31, 30 |
| a key-up of 150 ms | 53, 42, 61, 78 | 20, 14, 30, 30 |

In the last two rows the head is still `stale` for over 60 s after it returns. With voice for a fifth of the time as well, at 9.6 kbps or with crews of 20, evacuations took 40 to 135 s.

Seven of the mends were each switched off in turn, on eight seeds of two scenarios. None moved the result by more than the seeds differ. So they rest on the logs, and on their sum.

## What failed

- Halving routine turns while others queue. The batch that had it was worse, and it was withdrawn without a trial of its own.
- Giving every waiting station its verdicts in a tight burst changed nothing.
- A head that offered recent evacuations in each new session mostly sent what the standby had delivered. Only the standby does so now.
- Putting off *every* hello to the standby left a device with no session there when its head died.

[A second round](net-openings.md) shortened the handshake, and took in a patch that had waited here.

## What to try next

1. After a change of caller each device searches the roster for the same two or three records, at about 180 B and two turns each.
2. Each mover uploads its old team's orders and maydays, though a crew-mate just has ([1703](bugs/1703-movers-on-nets-are-slow-to-be-current.md)).
3. A head and its standby still begin bursts together at times, which voids both rounds.
4. A tester restarted a crew of ten whose relay had no uplink. Three runs of six were over 60 s through the standby, and four of four on the release.
