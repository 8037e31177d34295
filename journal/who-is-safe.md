# Who is safe

## The problem

A roll call said "89 of 89 have the order; 89 accepted" while a crew was still inside the area and three of its radios were dead. It needed a third answer, a way for a unit to vouch for a dead radio, and a list of everyone else.
"Safe" ends a search, so it must never be false. And a whole division says it within seconds, over one 20 kbps link.

## The rule

| option | why not, or why |
| --- | --- |
| A third value of the answer's register, in which the highest version wins | A radio on an old disk counts from a lower version. Its later `unable` (version 1) loses to the lost disk's `safe` (version 5) until the radio hears of that and says it again. If the radio dies first, a post holds both records and shows "safe" |
| Keep the highest `safe` and the highest other answer | The lower `unable` of a lost disk is dropped, which is the same fault |
| Let `safe` prove itself by the starts that it names | A copy of a disk from the middle of a start names that start, and lacks its later answers |
| **Keep, for each start, the last version at which it said anything but `safe`. Let `safe` name the ones that it knew** | Chosen. These *setbacks* only grow, whichever answer wins, so the verdict is a function of the records held. Nearly everyone has none |

An account does the same with `unable`, and with removals. A removal ends every account that did not know of it, as that is the less reassuring reading. `crates/crdt/tests/safety.rs` plays every history of six answers, restarts and restored disks, and every subset and order of their records.

One history still looks safe for a while. A radio says `safe`, is put on an older disk, and says a first `accepted`. That is only a place in a set, and looks like one from before the `safe`. The radio corrects it as soon as it compares with its crew.

An account is a new record, kept with its order's receipts so that it is saved, compared and swept with them. A message would not do: it goes only up, is unsigned, and is closed after an hour. A notice would enter inboxes.

**Maydays.** An issuer stops getting the maydays of a target that has left its unit. So the radio also marks its `safe` while it has one open. No such mark can go on an account, which is a limit.

**Ages.** An answer carries its distance from the order's issue, and no age of its own. That needed no new way to restore ages after a restart. Two guesses were wrong. Orders with no expiry were never dated again after a restart, so a node now asks once when it has caught up.
And counting from the earliest time of the issue made an answer look fresher than it was, so it counts from the latest. After a radio's restart it can look 20 s older.

## Speed

A `safe` that knew of no setback is a place in a set, like a receipt. Its text, count and place follow in the class of held-back events. These are p99s in seconds from `scenarios/answers.toml`, simulated, with one run for each row.

| | answer shown | details shown | a second evacuation confirmed | 20 maydays | age of a position |
| --- | ---: | ---: | ---: | ---: | ---: |
| 40 ids in a frame, details of about 21 B | 5.4 | 54 | 0.82 | 0.81 | 57 |
| dense sets of 72 runs, details of 15 B on average | 0.80 | 46 | 0.84 | 0.74 | 53 |
| no one answers | | | 0.93 | 1.14 | not comparable |

The first row also had a text drawn for each person, where the second has one for each crew, and other changes to links had landed between them. The dense sets alone decide the first column. The last row started from saved disks, which ages its positions.

The cost is the picture. 2,000 sets of details are 30 kB, and get about half of a full uplink, as maydays and critical events take the rest. Positions at `ic` are then about 50 s old, against the usual 16. An equal share with readings would by estimate miss the 60 s for details.
The start's name is 4 B of each and the place 4 B more, so little is left to pack.

## What is still slow

- **Nets.** With 200 devices on crew and team nets, answers take 10.8 s at p99 (3.3 s at the median), against a goal of 6. The slowest of 20 maydays took 5.8 s beside them and 2.4 s without. Before the net's roll call was rebuilt, that was 6.4 and 5.8.
  The likely cause is that an answer counts as a receipt: it does not knock as an urgent record does, and a lost one waits for the next routine turn, as no roll call asks for it again. Three changes to `need_of_peer` are worth trying, and none has been measured:
  count an unacknowledged answer as a need, let it knock on a net that is not crowded, and let details wait.
- **Answers that follow a setback** go one by one, ahead of other critical events. When 2,000 said `unable` and then `safe`, the p99 was 38 s, and other critical events took 39 s. Maydays were not slowed. A set for each version of an answer would fix that, at the price of a second form of every answer.
- **Reads.** The goal of 100 ms with 40,000 devices has not been shown. A simulated `ic` with 40,000 who were not safe took 110 to 150 ms of CPU for a roll call of 2.3 MB, up to 230 ms with names or places, and 0.2 ms for tallies.
  That was a development build on an overloaded machine, and includes the simulator's steps over 44,000 stopped nodes, which filled its stack samples. `cargo bench -p echelon --bench api` would give a true figure. It has no case yet in which all are safe.

## What the tests found

- An answer could overtake its receipt. The roll call then had the device as applied, and the record lacked that line. Nothing had answered under faults before. An answer now brings its receipt.
- An account was saved before its line in the record. A post that was killed 80 ms later had the account and no line. Only the test on real processes was quick enough to show it.
- A planted bug that ignored a later `accepted` changed nothing, as the setbacks still had it. The planted bug now skips the verdict.
