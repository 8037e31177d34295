# A fresh reading

One reader who had not seen the code read the source of every crate, the console, `bench/`, `scripts/` and most of the
integration tests. `audit/` was left out, to keep it independent. A clone detector gave 51 pairs, and only one was a literal copy.
No dependency was unused, and no branch was left from an experiment.

Each change that should alter nothing was checked with `echelon sim`: `faults.toml` on three seeds and 48 swarm
scenarios gave the same reports, byte for byte, before and after.

## Faults

| found | mended |
| --- | --- |
| The test that no text crosses in the clear passed with the cipher taken out, because text is packed first | It looks for the packed form, and fails without the cipher |
| A backlog at any time excused coarsened telemetry on its links for the whole run | It counts as an outage, and excuses only the time around it |
| Events that went with a disk, and commands that expired behind a cut, extended the deadlines of links that they never reached | They no longer count there |
| `sim`, `drill` and `up` piped into `head` panicked | They carry on, and the exit status gives the verdict |

With the stricter checker, 12 of swarm seeds 1 to 2,300 fail. The same 12 fail at release 0.2.0.

## What went round a dead unit

The checker queued every critical event on every uplink above its device. When a dead unit returned, it was granted time to send up
what `ic` had held for minutes. The promise counts only what must cross a link. Those events need not go up again, but the unit is an
ancestor and must still get them.

| where to count them | for 289 kB that passed a dead strike team of five crews, the quiet period lasts | |
| --- | --- | --- |
| up the unit's uplink, as before | 330 s | They never cross it |
| down that uplink, which is how the node fetches them | as long | It would excuse late orders too, and the promise doesn't make them come that way |
| nowhere | 60 s | With one child, no node could do it |
| up from the nearest node below that has them (chosen) | 76 s | Each child's link takes its own share |

A path round the unit is no proof that an event took it: a backlog may still be waiting when the unit returns two seconds later.
So an event has gone round only if `ic` has shown it. A history has no such record of commands, which are counted as before.

The stricter checker failed that very run, on `caught_up`, `converged` and `exact`. The team was still catching up 76 s after its start. With 40
characters in each event and as many bytes in all, it passed. A comparison's verdict waits for any pieces on its link, in case they are of a record that it
vouches for, and the pieces of long events kept coming. So commands and the roster waited for history, which is meant to come last.
A verdict no longer waits for the pieces of old events. Behind 300 maydays of 900 characters, a team was ready in 189 to 201 s on six
seeds, and now in 7 to 17 s. The first test of this passed without the change: with no commands to compare, the team was level
before any history crossed. Of swarm seeds 1 to 1,300, six failed with the stricter checker, and all six fail with the old one.

## Structure

| found | mended |
| --- | --- |
| "Up, and down where wanted" was written for cards, events, sweeps, amendments and dates, with an extra arm for an unattached child | One `Node::spread`, and the arm is part of `backs_up` |
| Five of the node's files had a second job | `status`, `view`, `repair`, `vetting`, `lost_commands` and `lost_starts` are files of their own |
| `Time::MAX / 2` meant "not set", a nonce and `used_at` were one state in two fields, and `is_part` passed through two functions | An `Option`, an enum, and a type for the stand-in |
| Adding a member's readings, empty totals, counting devices, certifying a key and telling a mayday were each written more than once | Each is a function of the crate that owns the type |
| `disk/batch.rs` called up into `api` and `sync` | That half is `persist`, beside `recover` |
| `api/own.rs` had three jobs, `net/route.rs` also handled adverts, `sync/outbox.rs` joined incoming pieces, and the link's `session.rs` judged its quality | `own_card`, `doubt`, `adverts`, `pieces` and `reception` |
| A card's crew and capabilities were places 0 and 1 of an array | `CardParts`, which has the same bytes on disk |
| Bounds on bytes were borrowed as counts of keys, and some thresholds had no names | Constants of their own |
| The checker's judges imported each other for its members and its rule of binding | Both are in `truth` |
| The simulator had two disks in memory | One |
| The console wrote its warning three times, and kept a general memo in the picture's file | One `warning`, and `remembered.js` |

## Left on purpose

- `Peer::is_watched` looks like `watched_until > now`, but is its value at the last choice of route. Its change wakes the peer.
- The checker repeats some of the node's rules and constants, and the radio model some of the link's. Sharing them would let
  one mistake pass both.
- The simulator's `Air` and the emulator's `Links` are alike, but one is sharded in virtual time and the other runs on real sockets.
- The disk's schema uses the API's `EntryType`. It is part of a released format.
- `tak` depends on all of `daemon` for its `Client`. Both are in one program, so another crate would save nothing.
- A link's "never sent" and a device's "no date" are `LONG_AGO`, not an `Option`. They are only compared and subtracted, and every use
  would put the same value back.
- A session copies `is_faint` into its flight and its pacer when a frame comes. The pacer acts on the change.
- The checker still queues, on a dead unit's uplink, the commands that went round it, as explained above.
- The archive of release 0.2.0 has no swept command, which takes 71 minutes to record. That of 0.1.0 has one, in the same disk format.
- The two `index.html` files have the same head. The console has no build step.
