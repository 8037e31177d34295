# Judging evacuations that follow a moved crew

## The problem

Bugs 2840, 2841 and 3001 to 3003 each lose a radio from an evacuation after its crew is moved. Thousands of swarm seeds had shown none of them, for two reasons.

- **The checker never required following.** It had a rule for when an evacuation *may* follow a moved crew, and none for when it must. Once a crew had left the target, `left` or no name at all was right. The manual has long promised more.
- **The swarm seldom drew the history.** It takes a cut-off issuer, a move in that outage, and often a list and a newcomer. Only the issuer's roll call was read during a run, and a post's is what goes wrong in 3003.

Departures also change whom an order binds, so the rule for *may* had to change too.

## The rule

The checker sees no departures, and shares no code with the node. [Its page](../docs/dev/checker.md#evacuations-that-follow-a-moved-crew) has the three cases.

| option for *must* | |
| --- | --- |
| a new check for each symptom | Not built. Each bug would have needed its own. |
| find the move that took a radio out, and date it | Not built. With two moves under way, the history can't say which one did. |
| **once bound, bound while it stays in its crew** | Chosen. It names no move. It is part of `surely_bound`, so delivery, `left`, wholeness and the last roll call all became stricter at once, on every node. |

One check became too strict with that. A radio that had applied an order before its crew left need not go on listing it, and seeds 188 and 195 were late for that alone. Lists of commands now go by place only.

| option for *may* | |
| --- | --- |
| whenever the issuer need not have heard from the crew | This is the design's own rule. It would pass a node that no longer spares a crew which left long before. Two of the checker's tests failed with a form of it that allowed only 20 s. |
| **the same, unless clocks can prove the order later** | Chosen. With no restart, pause, full disk or degraded link, an order that comes after the move is judged as before, and those two tests stand unchanged. The looser rule holds only where a node can't know. |

A message is judged likewise: no one may be shown as having it while a radio that was there, and has stayed in its crew, lacks it.

A fix's source and bounds needed no change. The load's fixes are all measured and from one source, so the checker judges neither estimated points nor handsets.

## A family of seeds

`--departures` draws only such histories, with little load. It is a family of its own, so the gate's pinned seeds keep their draws. The step key `watched_on` reads the roll call on a post until its first all-clear.

With the new rule, the node before departures was wrong in 18 of the first 200 seeds. They include a list whose named radios never get the order, a post that is whole too soon, and radios that are `left` for a moment.

The first builds with departures lost no radio in any seed. They had five other faults, and all of these seeds pass now:

| seeds | fault |
| --- | --- |
| 15 of the first 200 | The node's parts were lent an old tree after a departure. |
| 19, 110, 136, 148, 235, 310 | A crew's second move overtook its first departure, and its radios were `left` for a second. |
| 22, 51, 519, 535 | A radio and its crew disagreed on whether a departure was over, so the radio's lists stayed `partial`. |
| 220000044 | Radios that were outside an area were `left` for a second after two moves. It was not traced. |
| 149 | A radio showed `change_lost` for two moves of one post. |

## Records in shuffled orders

`crates/suites/tests/shuffles` checks that answers depend only on the records held.

| option | |
| --- | --- |
| shuffle the events | `every_order` does that already. Each order makes other records, so no two answers can be compared. |
| let a node meet its neighbours in each order | Not built. Each meeting hands over many records in the protocol's own order, and writes new ones. |
| read the records from disks, or add a hook to the node | Not built. It would tie the test to the layouts, or put test code in the node. |
| **ask a real node for all that it has, and send that again item by item** | Chosen. One probe does it, and a new kind of record is shuffled with no change to the test. |

The subject is the cut-off issuer, or a deputy or division that was off. It gets every order of the signed records of a small history, with no restart and with one after each record, and seeded shuffles of larger histories. A record may be refused before one that it needs, so all are offered twice more, as a comparison would.
Orders are sent with no age. With one, a node may rightly write a further record by its own clock.

A roll call is whole only on a node that hears the crews. So for wholeness, three shuffled disks of each history go back among the running nodes.

On the node before departures, five of the six tests of evacuations failed. In four, a radio that was enrolled during the outage was pending after some orders of arrival, and in no list after others. In the fifth, a list's roll call was whole without it.
Three of the four tests of trust passed on the node that erased void records, and the fourth had too many records then to be run. So they guard the rule, and did not show its old faults.

## Fresh seeds

All are on links, on at most six cores of a busy machine. A *draft* is an unreleased build of departures, from before they were merged. Every row but the first has the rule above.

| node | options | seeds | wrong | late |
| --- | --- | --- | --- | --- |
| `431e3c65`, with its own checker | `--audiences --extras` | 210000001 to 210000400 | 210000261: a team lists an evacuation that does not bind it | 1, with a bad link |
| `0cf4b0bb`, before departures | `--departures` | 1 to 200 | 18 | 4 |
| first draft | `--departures` | 1 to 200 | 20, as above | 0 |
| second draft | `--departures` | 1 to 400 | 9, as above | 0 |
| second draft | `--season deputy,move_unit --audiences --extras` | 220000001 to 220000200 | 220000177, which is the checker's [3245](bugs/3245-checker-takes-a-lost-move-for-a-later-one.md), and 220000044 | 1, with a bad link |
| third draft | `--departures` | 1 to 500 | 22, 51 and 149, as above | 0 |
| third draft | `--audiences --extras` | 230000001 to 230000300 | 230000001, which is [3246](bugs/3246-new-radios-maydays-stay-stale.md) | 2, of which one is that seed, and one has a bad link |
| `6f9b9c0c`, with messages that follow departures | `--departures` | 501 to 700 | 519 and 535, which look like seed 22 | 629, likewise |
| `d735505a`, with 3246 mended | `--departures` | 1 to 60 | 0 | 0 |
| the same | as they were found | 110, 136, 148, 149, 235, 310, 519, 535, 629, 210000261, 220000044, 220000177 and 230000001 | 0 | 0 |
| the same | `--audiences --extras` | from 240000001. It was stopped after 12 minutes, with between 200 and 300 done | 240000091, which is [3247](bugs/3247-burst-of-fixes-binds-an-outsider.md) | 240000123, which is [3248](bugs/3248-retired-radio-is-not-released-from-a-notice.md) |

The aim of 5,000 seeds with `--audiences --extras` and no wrong result is not met. On the busy machine, each thread finished a seed every 4 to 20 s.
