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
| `echelon sim` piped into `head` panicked | It finishes, and its exit status gives the verdict |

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
before any history crossed. Swarm seeds 1 to 400 give the same verdicts with both checkers.

## Structure

| found | mended |
| --- | --- |
| "Up, and down where wanted" was written for cards, events and sweeps, with an extra arm for an unattached child | One `Node::spread`, and the arm is part of `backs_up` |
| Five of the node's files had a second job | `status`, `view`, `repair`, `vetting`, `lost_commands` and `lost_starts` are files of their own |
| `Time::MAX / 2` meant "not set", a nonce and `used_at` were one state in two fields, and `is_part` passed through two functions | An `Option`, an enum, and a type for the stand-in |
| Adding a member's readings, empty totals, counting devices, certifying a key and telling a mayday were each written more than once | Each is a function of the crate that owns the type |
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
- The two `index.html` files have the same head. The console has no build step.

## Still to mend

Most are in files whose behaviour was being changed at the time.

- `disk/batch.rs` calls up into `api` and `sync`. It crosses the layers, as `recover` does, and belongs beside that.
- `api/own.rs` has three jobs: the queue of requests, the device's own card, and the doubt of its disk.
- The link's `session.rs` also judges the link's quality, and `net/route.rs` also handles adverts.
- `sync/amend.rs` writes out `spread` again, and `telemetry/summaries.rs` does so for `Totals::empty`.
- `net/turn.rs` and `presence/dating.rs` use `Time::MIN / 2` for "never".
- The drill and `up` print with `println!`, which panics if the reader has left.
