# Slack for the scenarios that pass by a hair

Any change of timing draws every loss afresh, so a pinned scenario that is late in one draw of ten fails sooner or later. The `slack` example runs one under other seeds.
With 40 draws, a difference of three or four is chance.

## A unit believes its upstream before its own backlog has crossed

In 33312 a restarted division had all of `ic`'s records, and then waited seconds more for the acknowledgment of up to 200 of its own commands and receipts. By then its uplink had failed again.
A link now has two states. It is *informed* once we have all that the upstream holds or would correct, and *level* once the upstream has all of ours too.

| 33312, each on the same commit | late in 40 |
| --- | ---: |
| before | 15 |
| no push of a command, receipt or age is awaited (unsafe) | 5 |
| **only gifts are not awaited** | **4** |
| and awaited keys leave `Archive`, in a round and behind the fence, and a wider side is compared as soon as we are informed | 7 |

As landed, on a later commit, it was late in 6 of 40, and in 9 on a still later one. The last row gained nothing, and is out. It costs no bytes by itself.

### Why it is safe

Waiting for no push at all is not. A push can draw a correction that the comparison can't find, and the acknowledgment is what leaves time for it:

- The upstream lists a cancellation for a side that has one of its targets, which it may learn only from our receipts or cards.
- It does not list a finished stream's sweep, and sends that in answer to a swept command.
- It answers a visitor's card with a later one, and an open mayday with its clearing.

So those are still awaited, as is all that a device pushes. A *gift* is a command, receipt or answer of a command that both ends list by the tree alone: its issuer is on our side, or its target is a unit whose
commands our side holds. If the upstream had its end, the comparison has brought that. A command itself is a gift only if it is known to be under half an hour old, as a sweep takes an hour.

| rests on | what | why that is enough |
| --- | --- | --- |
| informed | taking the upstream's word, `ready`, and the mark that a disk has caught up | each says only what this node holds |
| informed since our side grew | vouching for a unit on a detour, and passing on who is in touch | each says only what has come down, and goes behind that link's own fence |
| level, as before | our word upward, compaction, backfill, and leaving a first detour | each says or assumes that the upstream has our records |

The model check has no comparison, so it says nothing of this. The suites on staleness, catching up, ended orders, clearings, sweeps, strays and lost disks passed, but for one open test that we did not wait for.
Of 300 swarm seeds none was wrong, and two were late: 127 with a bad link, and 268, which was [late in half its draws](bulk.md) before. A unit test covers the two states. No test plants a wrong gift.

## 8529 is not mended

| build | late in 40 |
| --- | ---: |
| `ab17874` | 2 |
| before the change above | 4 |
| after it | 3 |

Those can't be told apart. In all of them a restarted team was stale for a few seconds too long. The late critical events of the pinned draw came in no other. There the only division's uplink began to fade
while it still had a backlog, and had carried 35 maydays 73 times.

In seed 38 a crew's first comparison with its restarted team took 61 s. The team sent it 61 commands 186 times, as orders are repeated until acknowledged, and in one stretch of 16 s a single verdict got through.
Fewer copies for a long backlog of routine orders is the next thing to try.

## Held-back critical events take turns with the roster

A later redraw made 8529's pinned draw late again, by five critical events. We counted the bytes on the division's uplink for the 80 s after its return. Maydays and their repeats took 22 kB,
the roster's class over 10 kB, and the held-back events about 4 kB, though their deadline takes half the link for granted. They led one frame in four beside the roster, and now lead every other one.

| beside the roster | 8529's pinned draw: slowest event | 8529, 12 other draws: mean of the slowest, and late | 81305, likewise |
| --- | ---: | ---: | ---: |
| one frame in four | 78.6 s | 33.9 s, 4 | 36.3 s, 2 |
| **one in two** | 31.3 s | 29.7 s, 3 | 33.6 s, 2 |

So the gain is 3 or 4 s, and most of the pinned draw's is the new draw. The late ones of 8529 are all stale for too long, as above, and are now more frequent than the 3 in 40 that they were. That was not traced.
Also giving these events one frame in four beside maydays took the pinned draw to 21.4 s. It was left out, as maydays are promised to go first. Fewer repeats of a mayday on a fading link is the larger prize.

## 81305 has got worse, by another change

The count is of draws in which some roster had not converged in time. Most builds differ in other ways too.

| build | draws |
| --- | ---: |
| before a lost confirmation was [asked for again](bugs/762-lost-confirmation-is-never-asked-again.md) | 5 of 120 |
| that build, with gifts | 7 of 120 |
| a later one, without gifts | 10 of 60 |
| a later one, with gifts | 24 of 120 |
| and only one confirmation is asked for in each 8 s | 14 of 120 |

So gifts do nothing for it. We suspect the asking, which sends every unconfirmed mayday again each 8 s over a link of 9.6 kbps, but did not bisect. The limit wins back about half.
It was committed and reverted, as it came too late for the whole suite to be run on it.

## The memory tests are not mended

A backtrace at each new peak showed what a device's is made of. An order's receipts take it to 44.3 KB, and a comparison that falls then adds its list of 3.2 KB, and 0.65 KB of places.

| `twelve_hours…`, half an hour and then twelve | the device, B | worst node |
| --- | --- | ---: |
| before | 44,405 and 48,827 | 9.96% |
| a routine probe sums its records and lists none, and no probe lists places | 44,405 and 48,307 | 13.9%, which fails |

The sum took up to 20 KB off the relays' peaks, but more off the short run's than the long one's, and the device's stayed, presumably as such a round differs and is split. It was reverted, and only the list of places is gone.
With that, on a later commit, the device took 44,229 and 48,649 B, which is 9.99% more. So the test still passes by a hair.
What would do is a split that needs no list of whole records either.

## What a cut-off team's peak is made of

`twelve_hours…` then [failed](bugs/1190-outage-queue-takes-too-much-room.md) at the team that is cut off, with 93,987 and 110,993 B. A copy of the test kept a backtrace for the team's live blocks, and listed them at each new peak.
No one block was the cause, and nothing that we saw grows without bound. Before the comparison's list was sized at once on a team, it showed this.

| the team | held, B | peak, B | what has been added |
| --- | ---: | ---: | --- |
| before the cut | 67,687 | 93,648 | the peak has a comparison's list, and the sort's copy of it |
| cut for half an hour | 74,978 | 95,817 | 2 KB of departures on each dead link, and the first commands and receipts for the dead uplink |
| an hour and a half | 80,826 | 99,064 | that queue is at about 12 KB, where sweeps keep it |
| twelve hours | 83,898 | 104,747 | 16 critical events in custody, which is its limit |
| the mend | 66,676 afterwards | 110,993 | one batch of about 100 writes saves the new commands and deletes the swept ones, while the queue is still full |

Half an hour is too short for either bound to be reached. The short run's peak is that of a routine comparison, so a saving there makes the ratio worse, and only what an outage holds counts.

These were built together, so each one's own gain was not measured.

- Each compaction repacks an outbox's two B-trees, whose nodes were half empty.
- A key's frame numbers are boxed, which takes a node from 584 to 408 B. That costs an allocation for each key sent, which we did not time. Backlogs are boxed too.
- A batch's set of rows is repacked, and its values keep no spare room.
- The list of recent commands grows by an eighth. It had doubled to 2,880 B.

| half an hour and then twelve | the team, B | more |
| --- | --- | ---: |
| before | 93,987 and 110,993 | 18.1% |
| after | 93,789 and 100,944 | 7.6% |

Four traces have the same hashes before and after, and the other two memory tests pass with 2.3% at worst.
To drop a dead link's queue, or to split the batch, would save more. Both were only weighed, as they change what is sent or when.

Node 7, a device, is still the thinnest, with 44,564 and 48,697 B, or 9.3%. Nothing here was aimed at it.

## Seed 39: two teams hand up the same strays

The links run at 9.6 kbps, and `d1` starts on an empty disk. Its teams have been on detours, and hold other divisions' commands. In a late draw one team handed up 179 commands and the other 102, of which 86 were the same. The first team's uplink was full for 35 s, and everyone's word waited for it.

These changes are not in. They are in [shared-strays.patch](shared-strays.patch), which applies to `4e814414`.

| | change |
| --- | --- |
| a | Until it is ready, a unit remembers what its upstream holds of a stream, and asks nothing about a stray that is among those. |
| b | No range of telemetry is filled in until the unit has given its word. |
| c | A backlog of routine orders takes long frames while the link catches up. |
| d | Strays of the upstream's own chain go as soon as it has caught up on commands. |
| e | While a backlog of strays crosses, its next streams are asked about again each second, and what the upstream has got meanwhile is dropped. |

| changes | redraws | not settled at the check | the slowest picture: median, worst |
| --- | ---: | ---: | --- |
| none | 12 | 1 | 49.9 s, 60.0 s |
| a, b, c | 12 | 2 | 50.4 s, 58.6 s |
| a, b, c, d | 12 | 1 | 48.1 s, 56.9 s |
| a, b, c, e | 16 | 0 | 47.2 s, 53.8 s |
| **all** | **16** | **0** | **46.0 s, 54.4 s** |

The last two rows are on a later commit. One more draw of the third row had a needless repeat. No change was measured by itself, and so few draws do not show 99 in 100.

`ic` had most of those strays all along. A unit could say so, and its teams need then not wait for them to cross. That was weighed and left out: if `ic` lost its disk just then, it would take the division's word without them.

With the patch, two tests failed, and neither was traced. The pinned 6280 was late, with lists of maydays still partial. In `no_radio_shows_an_order_whose_cancellation_waits_in_its_division_s_backlog`, two radios each showed one cancellation more than the test expects.

## Two tests that pass by the draw

Both failed at `d735505a`. Both pass again, but neither has much slack.

**`twelve_hours…` depends on the division's peak at the mend.** After half an hour's outage it is 103,743 B, so the limit is 114,117 B. After twelve hours it was 115,607 B.
A copy of the test with a slightly different load shows the spread. We first mistook its last figure for the test's own, and so for a pass.

| hours | 2.5 | 3 | 3.5 | 4 | 4.5 | 5 | 12 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| the division's peak, KB | 106.9 | 117.8 | 127.5 | 120.9 | 121.2 | 109.5 | 110.4 |

So it does not grow with the outage, but four of these seven are over the limit. Just before the twelve hours end, the division holds 81 KB. The rest is the team's backlog as it passes through.
At the worst peak, the batch for the disk and the record's index took over 17 KB, the orders and receipts that had just come 12 KB, the receipts owed to `ic` 9 KB, and frames on their way 5 KB.
In the test's own draw, the index's rows and a fence's list had spare room, and two lists of writes were held at once. Without those the peaks are 103,695 and 113,594 B, which is 9.5% more.
No one block is large enough to give it slack under any draw. A batch that starts once a few dozen rows are due might, and was not tried: it changes when every busy node saves.

**`a_teams_new_relay_in_a_large_division…` depends on when the last crew is first heard,** while the stolen relay still calls on the net.

| | after the new relay's start: the last crew is first heard | the relay is ready |
| --- | ---: | ---: |
| `431e3c65` | not read | 46 s |
| `d735505a` | 30 s | 62 to 64 s, which fails |
| `9845c4a9` | 15 s | 48 s |

That crew then needs half a minute to compare. Seed 2 also passed at `9845c4a9`. So few runs do not show whether the rate has changed.
