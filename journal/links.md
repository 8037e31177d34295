# Links that are slow, shared or nearly useless

[One estimate of a link](link-estimate.md) has since replaced the stride, the turns and the tests of faintness that this page describes.

## The problem

391 of 10,000 random scenarios broke a promise, and 250 of those had a link that loses 95% or runs at an eighth of its
configured rate. The two want opposite things. A lossy link needs every packet sent twenty times, and a slow one must be sent
almost nothing, or its queue fills for a minute. Until an answer comes, they look the same.

## Finding a slow link

The first pacer slowed by half again whenever a round trip was long. A pause, jitter or a longer delay all look the same, and
it slowed to a sixteenth and stayed there. The second runs an experiment: stop for a while, and look again.

Traces of single links then showed four more ways to fail.

| what happened | cure |
| --- | --- |
| a receipt repeated back to back filled a 30 kB queue, so no acknowledgment came in time to stop it | 4.5 kB unconfirmed at most, then a trickle; three copies in a round trip at most |
| the pause was too short for the queue, and an 11 s trip was taken for the link's length | a trip counts as length only if it is the same after the pause |
| a slowdown of 16 took 80 s to wear off, past the check after a heal | it wears off ever faster, and at once when a trip is too quick for so slow a radio |
| on half duplex, both ends took 60% | each counts 65% of the other's air time against its own |

Charging 75% starved the quieter end of its acknowledgments, so the busy end repeated for ever. Bare acknowledgments now pass
every limit but the radio's own. Recovering in 10 s instead of 20 overflowed a 5 kbps link's queue for 9% of frames.

We considered a window set from the delivery rate, as BBR does, and timestamps to tell the two directions' queues apart. The
first collapses when the delay rises, and the second costs every frame two bytes. Neither was built then.

### Arrival times (`099d1a9`)

Round trips could not tell our queue from the peer's, or either from a long link, so links rested or crawled for tens of
seconds. The timestamps came after all, but only on links whose trips are over 250 ms, so an ordinary link pays nothing. If
our frames take ever longer to arrive they are in a queue, and the spacing of their arrivals is the link's rate. That
replaced slowing by guesses. With the other fixes up to `06160ac`, failures fell from 391 to 105.

## Nearly useless links

We first guessed that acknowledgments came after their frames had been given up. Commit `3130911` waited 6 s longer, and passed
568 of 600 scenarios against 565, which is noise. The larger cause was the handshake: one hello a second, answered once, gets
through both ways once in 400 s. So hellos to a parent come ever faster, down to 150 ms apart, and answers are repeated unasked.

Within a session, a link is *faint* after a long gap in the peer's numbers or when it loses 75%. It then repeats all that is
unacknowledged. After a relay restarts across a link that loses 90%, an order arrives in 10 to 23 s (8 seeds).

Repeating each sealed packet inside the link would have needed no change above it. But copies hide the loss rate that sets
their number, and hold up acknowledgments, so it was not built.

With 10% of packets corrupted, each damaged one used to ask its sender for a new session. It now takes four in a row.

On a faint link the limit on unconfirmed bytes made rare answers rarer. `231ad3c` dropped it there, and doubled the pace with
each frame heard until trips grew. It also quietened a session that the peer seems to have lost, and stopped nodes from turning
to a neighbour whose own uplink is poor. That left 66 failures, 63 of them with a `link` step.

## The third round

A sweep of 10,000 has too few failures to compare two designs. So we ran a temporary grid: four devices, no spare links,
and one link bad for 115 s. It crossed three rates, three losses, two delays, fades, duplex, queue depth, tier and a restart:
864 scenarios, which take 5 s. Traces of every packet with its wait in the radio's queue then showed these causes.

| what happened | cure | grid failures |
| --- | --- | --- |
| a waiting order counted as new for as long as its link was silent, so it overrode the pacer and queued 100 s | it is new when the peer is heard again | 309 to 295 of 1,728 |
| the upper end of a link that it took for dead probed every 2 s, and faint links gave up after 20 s of silence | 40 s and 50 s of effort | 295 to 279 |
| a link that worked for 5 s at a time passed on no proof of presence | backdating, below | 279 to 230 |
| repeated summaries doubled the length of each try | they go again only on loss | 459 to 418 of 3,456 |
| a faint link's pace had no limit, and rested on one old frame | 9 kB unconfirmed, with half the air for short frames | 418 to 401 |
| resets and welcomes took two thirds of a slow half-duplex radio | five times fewer if the peer's numbers show little loss | 67 to 50 of 768 at 2.4 kbps and 30% loss |

Two more showed only in the swarm. Five minutes of hurried hellos to a dead parent filled a slow radio's queue (seeds 6785 and
7467). Stopping after 64 took the swarm from 37 to 33 and broke no other seed. And a long link that had been slow stayed poor
for minutes, as probes can't prove a rate, so its node stayed on a detour and never got its parent's summary (24891 and 27388).
The slowdown now halves in 15 s instead of 60, which cost 2 in 3,456.

The emulator settles a packet's fate when it is sent, so a queue drains at the slow rate even after the heal. A real radio
would be kinder. We kept the harsher reading.

### What did not work

- **A window in place of the faint link's pace.** At 95% loss, failures at 2.4 kbps fell from 225 to 179, and those at 20 kbps
  rose from 23 to 53. The total was the same. Windows of 4.5 and 9 kB were worse.
- **Twice the trickle for the first 9 kB:** 388 became 437. Slow links lost far more than faint ones gained.
- **Short frames, on their own:** 418 to 413, which is noise, and we dropped them. Under the limit of 9 kB they matter (429 to
  401), as they buy more tries with it. Sending them always gave 388, but took half of a fast faint link from its maydays.

### Backdating

A proof of presence is 5 to 9 s old when it reaches `ic`, and counted only if the link had been steady since then. With fades
of 3 s, gaps of over 7 s are common, and the spells between them are often shorter than a proof's age. Seconds of good contact
then proved nothing.

Excusing a second gap would have been simplest, but then any device that died during it would stay present too long. Instead,
a proof that falls in a gap counts as of the end of the spell before. That is wrong only if the device was away just then, came
back during the gap, and left again. We guessed that this would never come up, and it did in 2 of 10,000 (926 and 4700). So the
device must also have had a proof under 10 s old in that spell's last report. The grid's figure above is for the looser rule.

An exact design would send intervals, "a path throughout these times", and need no steady spells. It was not built.

## The fourth round

This grid has 1,500 random scenarios: two devices, no spare links, one link bad for 75 to 110 s, and a restart or cut in 30%.
At `9f524f3`, 307 fail: 170 of the 279 at 2.4 kbps and 95% loss, 116 of the 817 faster ones at 95%, and 21 of 404 that are only slow.
Any change of timing moves the count by about 8.

We first told the node the link's true rate, to see what each part was worth.

| the node is told | failures |
| --- | --- |
| the true rate, and whether the link is faint | 149 |
| the same, with what has a deadline sent in turn | 118 |
| the rate, only while it takes the link for faint | 162 |

So the pace was half the trouble, and no pacer would get under about 40% of the old count. Many of the rest are due a second or
two after the heal, as the checker drains their backlog at once, while the radio's queue is still emptying.

| what happened | cure | grid failures |
| --- | --- | --- |
| one issuer's commands were repeated until an answer came, and lean frames took half the air | what has a deadline goes in turn (`net/faint.rs`) | 307 to 263 |
| the pace doubled with each frame heard, even behind a full queue, and each new order overrode it for a second | a stride (`stride.rs`), and faintness judged by time in gaps | 263 to 189 |
| the first long gap ended the steady spell, so proofs of presence were refused for the next 20 to 30 s | a gap that frames crossed is excused; routine resyncs wait; a faint link is dead after 30 s | 189 to about 165 |

The finished code fails 176. We saw 138 on the way, and believed it until a second grid of 3,000 put that build level with a
later one that scored 168 (358 against 341). We had been choosing among noise.

Traces also showed that an order too long for a frame never crossed a faint link. It is cut into pieces only in an empty frame, and
every frame began with presence. One of 600 characters came after the heal in 6 of 6 seeds, and now takes 2 to 8 s.
And a device took a link with trips of 4 s for failing at all times, as its last confirmation is always over 6 s old when idle.

### The stride

The first version only ever went a little faster than the link had shown. It cut failures at 2.4 kbps from 161 to 130, and raised
the faster ones from 84 to 123, as a fast link took a minute to find its rate. A trickle of 2 kbps proves nothing, since even a very
slow link keeps up with it. So the stride starts at 3.2 kbps, where a very slow link shows a growing wait by the second answer, and a
steady wait earns a fourfold jump. Starting at 4 kbps with a longer lead lost more on slow links (126 to 157) than it won (62 to 57).
Frames that cross in one gap between fades also give the rate by their spacing.

### Presence

For each false absence we worked out, from the packets, the freshest round trip that any design could have used. In about 70% it
was under 50 s old, so the loss was in our rules and not on the air. The cures then showed a device as present with no path.

- Dating a spell from when a late answer was built took a pause of `ic` for a working link. It now needs a link that was
  already troubled, or that frames crossed in the gap.
- Two fades during a cut of one direction looked like a faint link (seed 409). Now four in five frames must be missing too.
- Counting time in gaps as trouble let an ordinary link with fades excuse an outage (58993). Undoing that, with the rule
  above (52044 and 59911), took the grid from 173 to 176. It also cost seeds 128, 228, 1897, 4225, 4465, 6849, 30905 and 35552,
  which had passed. Seven of them show a device as absent, which is the error that we prefer.

### What did not work

None of these moved the count by more than noise: waiting 10 s longer for acknowledgments, the stride or the turns on links that
are only slow, taking a long handshake as a sign of faintness, capping repeated welcomes, and keeping a slow link poor until its
trips are short again. Counting receipts among what has a deadline was slightly worse.

Never detouring round a poor link removed about 9% of failures among 474 hard scenarios, twice. The swarm mostly spoils a node's
spare links along with its uplink, so a detour there only costs a resync. With one bad radio path it would be the cure, so we kept it.
Asking the other link for quick trips first gained nothing, and we don't know why.

## What no design can do

A sender that fills a link of 95% loss with packets of one size has this chance that none arrives. A fade is redrawn every
150 ms on average, so a packet after a lost one is lost with chance `k + 0.95 (1 - k)`, where `k = exp(-air time / 150 ms)`.
Each pair is without and with fades of 3 s.

| rate each way | a probe of 52 B in 26 s, half of presence's round trip | an order of 135 B in 60 s | a hello of 191 B in 60 s |
| --- | --- | --- | --- |
| 20 kbps | 0, 0.03% | 0, 0 | 0, 0 |
| 9.6 kbps | 0, 0.05% | 0, 0 | 0, 0 |
| 2.4 kbps | 0.05%, 0.5% | 0.1%, 0.2% | 0.8%, 0.9% |
| 1.2 kbps: 2.4 on half duplex | 2%, 3% | 3%, 3% | 9%, 9% |

The swarm draws about 130 long steps of 2.4 kbps and 95% in 10,000 scenarios, 20 of them on half duplex. Taking each as one link
with no spare, one round trip and one order, a perfect protocol would fail in about 2 or 3 of 10,000. That is a rough floor, since
backlogs and restarts need several crossings in a row. So passing every seed would take luck, but most of today's failures
are not shown to be unavoidable. We had claimed that they were.

## What is left

Seeds 50,001 to 60,000 were kept untouched, and 28 of them failed, 20 with a link that loses 95%. The two ranges before had
failed 35 and 48. Three of the 28 were the false presence above. Its cure came after the count, and costs
some absences, so the true figure is probably a little higher. Of those 83 old failures, 48 remain,
and other seeds fail in their place: a hard scenario that has failed once fails about 40% of the time with another seed.

- A silent link gets a trickle that suits 2.4 kbps. On a fast link that has just turned faint, that is one packet heard in 5 to
  20 s, and half a minute can pass before both ends know.
- A restart doubles the failures on a bad link. The handshake, adverts and resync need about seven crossings in a row.
- A link that turns slow while it is faint or being dialled can fill a queue of 30 kB, and that outlasts the heal (as 34553 did).
- On long links with fades, a restart of `ic` can take most of a minute to settle (7604).
- A device that wakes from a pause acknowledges frames that came during it. If its downlink has been cut meanwhile, it shows as
  present though it never had a path (150043).
- Seed 59022 shows a summary as fresher than it is. It passed before this round, and is not traced.
- A node that detours round a poor parent link does not get that parent's summary until it turns back.

[The figures of that time](earlier-figures.md#random-faults) have the count.

At `49ce4c1`, 29 of seeds 1 to 10,000 fail, and 21 of the new 70,001 to 80,000. Those that looked like wrong answers were read again.

- In 59022 a division has lost its disk and hears none of its teams. It publishes what it got back from `ic`, 23 events fewer than it once had, and says
  truly that its oldest news is 97 s old. The checker takes a unit's count never to fall.
- In 4792 `ic` shows fewer events than the division's own summary of that time. It has rightly taken out a device that had moved away, of which the division had not heard.
- In 52648 a link that loses 60% is cut one way for 20 s, which is too short for it to notice, and the crew is paused meanwhile.

The checker was left as it is for all three.

At `04e47c7` the first 10,000 have 29 failures again, and the new 90,001 to 100,000 have 34. Seven have no step that makes a link bad. Five of those
fail on the code of `de84b65` too, and the two that don't are marked.

- 93090 and 97569 apply a command twice after a device's disk is put back. By their faults they are rollbacks with no witness: the device dies just
  after the order, or its crew's disk is old too. Their frames were not read.
- In 93479 a device visits a crew for a second, within a 3 s cut of that crew's uplink, and shows as present above it. That is presence's blind spot.
- In 93106 (new) a crew comes back on an old disk and lacks some of a device's events until its first routine comparison, 52 s later. The right count then
  reaches one device a few seconds too late. Why the first comparison missed them is not known.
- 7604, 94111 (new) and 97127 have not converged after 60 s. All their links add 600 ms, and two lose 40%.
