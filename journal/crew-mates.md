# Reaching a radio through its crew-mates

## The problem

On a net, a firefighter just past the relay's range got nothing, though the mate beside her had the order. A crew that was away from its relay could not exchange a mayday. Both waits were for as long as the fault lasted.

The goals, at 20 kbps and 30% loss, with two strays in each crew of ten: an evacuation applied in 3 s and confirmed in 6 s at the 99th percentile, and a stray's mayday at `ic` in 6 s. With no relay, a mayday on its mates' pages in 10 s.

## Strays

[The protocol](../docs/dev/nets.md#strays) has the rules. These were the options. Only the last was built, so the others' costs are arithmetic.

| option | why not |
| --- | --- |
| From a roll call's third round, named mates repeat the order and bring back the answers | It covers only orders. Presence, positions, maydays and hellos would each need a way of their own |
| The head searches for each absent station through its mates | Every dead or distant radio would cost air for good |
| The head polls a stray every second, for its maydays | An escort takes about 0.3 s, so two strays would take half of the net |
| Each mate that hears a stray offers to carry it | They collide at the one door of a busy round |
| **The stray names one mate, which repeats the letters of the stray's own session** | |

To the head, a stray is then a station whose turn is longer. Roll calls, hellos, dating, presence and every check on who may say what work unchanged, and there is no new trust.
The scheduler's choice of turns knows of strays in one line. Escorts are put in after it has chosen.

### What failed

- **Alarms without a limit.** A stray sent its maydays every 0.6 s until they were acknowledged. The head can't sense a stray, so those frames spoilt its broadcasts for the mates, and the acknowledgment came only with an escort that no one had asked for.
  With twelve maydays from one stray, a notice took 111 s to reach a mate that was in range. A stray now raises five alarms at most, and asks for an escort after anything urgent.
- **A slot with no slack.** The stray's last copy reached the mate 8 ms after the mate's own slot had begun, so an answer had one copy in place of two. With that slack and a third copy, confirmed fell from 5.9 s to 4.5 s, on 400 strays' receipts of one seed. The limit on alarms came in the same build.
- **Going astray after 2.5 s and three rounds.** We reckoned that a radio in range would almost never miss so much. But six lost frames in a row happen about once in 1,400, and a test with 160 radios and no stray came out differently. It now takes 4.5 s and four rounds. We did not trace that run, so the cause is inferred.

## Huddles

No one gives out turns, so the channel is plain carrier sense, with 30% of pairs hidden from each other.

| choice | why |
| --- | --- |
| Sessions apart from the node's others | A neighbour in the table is a way up, is compared with, and is believed in ways that a mate must not be |
| The one who lacks a record asks for it | The giver keeps nothing for each mate, and a restart or a lost frame needs no case of its own |
| A mayday or a message has its own radio's signature | A hidden mate gets it at second hand, and no one can call for another. It adds 163 B |
| Each giver has its own key to broadcasts | A key for the whole huddle would need one session for each radio, and not one for each pair. But a radio could then not keep its records from one that it knows to be revoked |

## What is left

- A relay takes a device's mayday or message only from that device. So a mate who walks back into range does not hand in those that it carries, though it holds their signatures until its huddle ends.
- A clearing does not cross a huddle.
- No mate carries for a repeater.
