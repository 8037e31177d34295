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

### Figures

These are 99th percentiles in seconds, from `echelon sim`, over the strays alone. Each of 40 crews of ten has two strays and its own net, under the usual load, with five evacuations. That is a fifth of a full division.

| build | seed | applied | confirmed |
| --- | --- | ---: | ---: |
| the first | 1, which we tuned on | 2.5 | 5.9 |
| with slack in a slot, and a third copy of an answer | 1 | 2.5 | 4.5 |
| `56bae46a`, which also gives air by deadline | 7101, 7102, 7103 | 3.7, 3.3, 3.4 | 4.4, 4.4, 4.2 |
| goal | | 3 | 6 |

**Applied misses its goal.** The median is 1.5 s, and a second round comes after 3 s, so the goal needs 99% of first escorts to succeed. We did not trace why fewer do.
A crew's net was busy 61% of the time, and all its positions were 15.6 s old at the 99th percentile.

**Maydays miss theirs.** With 40 strays that each called once, the median at `ic` was 2.0 to 2.3 s on those seeds, and the slowest 9.7, 7.2 and 17 s. In that last run a stray's evacuation also took 16 s.
Five of the six runs had one late read, in which a stray of `d1-s1-c5` had no `via`. The sixth was late too. None was traced.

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

In these runs a crew of ten loses its relays, and each member calls mayday within one minute. Times are in seconds, until each mate that hears the caller lists it.

| design | calls begin after | median | a run's slowest, mean | slowest |
| --- | ---: | ---: | ---: | ---: |
| each record by letter, to each mate that asks | 15 s | 36 to 64 | some never | |
| broadcasts, and waits that grow with what is heard | 15 s | 5.4 | 43 | 61 |
| sessions opened sooner, and quicker questions | 15 s | 1.9 | 24 | 39 |
| the same | 60 s | 0.5 | 5.4 | 9.0 |
| the same, with one caller | 15 s | 6.0 | 14 | 18 |

The first row has three seeds, and the second nine. The last three have twelve fresh ones. **The goal of 10 s is met once the huddle is a minute old, and missed before.**

- **Letters collapsed the channel.** Ninety answers of 0.3 s each, with their losses, were offered as 120 to 160% of the air. Our arithmetic had been for one mayday.
- **The cold start is the handshakes.** Ten radios have about 31 pairs in range, and each takes about 0.9 s of air with its losses. No setting of the waits brought a run's slowest under 22 s. Only fewer sessions would.
- **Deferring more was worse.** At five times the air that is heard, the median was 11 s, against 3.5 s at once. Two copies of a gift in place of three changed little.
- **Waiting for a sign of a lost mate** kept a lone radio quiet, but put off the huddle by 15 s. A huddle now begins after 4 s of silence.

An [outside check](outside-check-reach.md) found four faults in the first huddle, [3920](bugs/3920-a-served-mate-gives-nothing.md) to [3923](bugs/3923-mates-keep-a-mayday-from-command.md). Our own test of a revoked radio had used only a crew-mate, and our restarted radio only an order to `ic`.

## What is left

- A mate's message is not handed in.
- A clearing does not cross a huddle.
- No mate carries for a repeater.
