# Every fixed cap, and what happens past it

Bugs 102 to 104, 109 and 117 were one mistake: a cap that blurred or dropped something, and trusted a retry that would only meet the same cap. This is
the list that was made to look for more. It comes from reading every constant that bounds a count or a length in `crdt`, `node` and `link`. A row with no test
was read, and not run past its limit for this list. Limits on time are left out, and so are those that only shape a frame.

A cap is sound if it does one of these.

| kind | past it |
| --- | --- |
| pages | the rest goes next, and each turn starts where the last one ended |
| coarsens | more is sent or kept than was needed, and the answer is the same |
| defers | the record is left out of a digest, so a comparison finds it again once there is room |
| refuses | the client gets an error that names the limit |

Behind them all stand three ways out. A side that keeps asking past a gap gets the commands themselves. A comparison with no answer asks again. An order
that has waited 40 s enters as a repeat. `season.rs` in the cluster tests passes the caps on movers, streams, a stream's length and long orders in one run.

## Commands

| cap | where | past it | test |
| --- | --- | --- | --- |
| 6 gaps for a stream, 128 runs of targets | `crdt/gaps.rs` | coarsens, but never over the targets that matter here | `gaps`: 129 to 12,900 runs |
| 1,024 runs of numbers in a sent gap | `crdt/gaps.rs` | pages, from the first number that is asked for | `gaps`: 3,000 |
| 65,536 runs in a kept gap | `crdt/gaps.rs` | the rest are asked for. No stream of this release is that long | |
| gaps of 256 streams that no command names | `sync/gaps.rs` | those are dropped, and asked for once a command names them | `many_orders`: 300 named; `gaps`: 2,570 |
| 4,096 commands in a stream | `crdt/order/issuing.rs` | the next stream opens | `long_items`: 34,000 |
| a sweep of 32 KiB | `sync/sweep.rs` | the rest stay unswept, in an earlier release's stream only | there: 17,000 and 170,000 runs |
| 32 runs and 64 streams in questions for missing commands, 256 messages waiting | `sync/missing.rs` | pages, as what is answered is no longer asked for | |
| 16 commands in place of a gap | `sync/missing.rs` | pages | |
| an answer about strays of 32 KiB | `sync/strays.rs` | coarsens: the commands themselves are sent | `long_items`: 64 kB |
| 32 streams of strays before a link is level | `sync/strays.rs` | they wait until it is | |
| ages of 2,000 numbers | `sync/dates.rs` | pages | `long_items`: 2,010 and 4,050 |
| 200 least ages in an item | `sync/dates.rs` | the rest count as up to 20 s younger, so fewer reassignments can be put in order | |
| 2,500 movers in a reassignment | `writer/writes.rs` | refuses | |
| 128 earlier moves that it names | `writer/writes.rs` | only ages put it after the others, or the device asks its holder | |
| 40 runs of receipts | `net/records.rs` | pages | |
| 1,024 receipts of a device for unknown commands | `sync/allowance.rs` | defers, until the commands have come | `captured_limits`: 3,072 |
| 256 entries in a batch, fewer with a long log | `writer/inbox.rs` | pages | `many_streams` |

## Links and comparisons

| cap | where | past it | test |
| --- | --- | --- | --- |
| an item of 32 KiB | `wire/items.rs` | it is not sent, and `items_too_long` counts it. One that comes is malformed | `captured_limits` |
| 48 messages before another item is cut | `net/compose.rs` | it waits. Orders and maydays count only their own class | `long_items`: 220 and 2,200 orders |
| 512 pieces held, 256 gaps in the serials seen | `peer/pieces.rs`, `net/receive.rs` | the oldest are lost. An honest sender has at most a few items in pieces | |
| 8 to 32 probes under way, 16 ranges in each | `sync/probe.rs` | pages | there: up to 5,000 records |
| 256 verdicts, or answers about strays, waiting | `sync/probe.rs` | the question is dropped. A probe is asked again, and at most 8 questions about strays are ever open | `long_items` |
| 128 messages before a question for a name, 8 before a lost move | `sync/amend.rs`, `sync/lost_moves.rs` | they are asked again | |
| a path of 128 units | `wire/items.rs` | that way up is not taken | |
| 64 departure times, 512 if lossy | `link/outgoing.rs` | ages are bounded more loosely | |
| 4 older frames in an acknowledgment | `link/packet.rs` | the others are sent again | |
| 64 addresses that get repeated answers | `link/retry.rs` | the rest get one answer to each hello | |
| 4 reasons for a dismissal | `link/dismissal.rs` | one makes room | |
| 2^24 failed tags | `link/cipher.rs` | a new session opens | |

## Events, maydays and the roster

| cap | where | past it | test |
| --- | --- | --- | --- |
| 3,000 runs of critical events in a list | `wire/items.rs` | pages, once the first holes have closed | |
| 256 records in custody, 16 of a kind for a device | `sync/custody.rs` | the rest wait for the next upstream | |
| 16 maydays that no comparison asked for | `sync/maydays.rs` | the rest wait for one, which a caller with no path to its team lacks (K31) | |
| 64 maydays' events, and 64 clearings of a device, in memory | `replica/maydays.rs` | they are read from the disk | `clearings`: 70 |
| 256 digests of a device's clearings | `replica/maydays.rs` | coarsens: one that is missed brings a 256th of them | `many_clearings`: 64 to 2,500 |
| events, maydays, clearings and starts that wait for a failing disk | `disk/unsaved.rs`, `sync/{maydays,clearings,parked,starts}.rs` | defers, with a counter | `field`: 2,500 events |
| 8 runs of owed telemetry, 256 of owed starts | `telemetry/owed.rs`, `sync/starts.rs` | coarsens | |
| 64 holes in a track's whole events, 32,768 events for a failing disk | `sync/merge_events.rs`, `disk/saver.rs` | the oldest stay folded into a range | |
| 160 entries of readings, 135 B of names in a report of presence | `telemetry/mod.rs`, `presence/report.rs` | pages | |
| 10 stretches in a report of presence | `presence/dating.rs` | coarsens: some devices look older | |
| 4 starts in a lineage | `crdt/lineage.rs` | the order of two disks' writes is unproved, and the holder is asked | |
| 8 crews that a card has left | `crdt/visits.rs` | an issuer that has heard of none of them does not list the oldest stay | |

## Clients

| cap | where | past it |
| --- | --- | --- |
| 1,024 waiting writes, 4,096 held reads | `writer/own.rs`, `views/held.rs` | refuses, as `busy` |
| 10,000 entries of an inbox, 20,000 events looked at | `views/history.rs` | pages |
| 1,000 ended commands in a list, 200 tallies | `views/picture.rs`, `views/overview.rs` | the rest are left out, and can be read by id |

The caps on guests, on changes of an answer, on a card's versions, on idempotency keys and on the list of maydays belong to bugs 106, 403, 408, 211 and 504, and are not repeated here.

## What is left

An advert is not paged. Its sets of units are short, but its guests and its devices on detours could pass 32 KiB with many thousands of scattered ones. It
would then be counted and not sent, and that link would not become level until they were fewer.
