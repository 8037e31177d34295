# Resync

## The problem

After a restart or a new upstream, two nodes hold nearly the same few thousand records, or one holds none. The exchange
must survive being cut at any point, and a device must know when it has ended, as only then may it apply commands.

## Options

`cargo bench -p echelon-node` runs three methods on the commands, receipts and tracks that a division shares with `ic`
after two hours at 40,000 devices: 14,468 records. The table has the bytes, both ways together, and the round trips that
finding the difference takes. The link loses nothing, and the records that are then sent are left out.

| case | records differ | version list | range digests | rateless IBLT |
| --- | ---: | ---: | ---: | ---: |
| level | 0 | 45,433 / 1 | 27 / 1 | 12 / 1 |
| one missing | 1 | 45,430 / 1 | 470 / 5 | 12 / 1 |
| scattered | 10 | 45,402 / 1 | 2,732 / 6 | 168 / 1 |
| scattered | 300 | 44,498 / 1 | 31,420 / 41 | 4,848 / 1 |
| 30 minutes of two issuers, one each way | 136 | 45,289 / 1 | 803 / 5 | 2,604 / 1 |
| the lower side is empty | 14,468 | 1 / 1 | 27 / 1 | 235,200 / 1 |
| the upper side is empty | 14,468 | 45,433 / 1 | 27 / 1 | 293,072 / 1 |

Ranges are the node's own code. The list is costed at a place and two bytes of version for each record. The IBLT is a
working encoder and decoder with 12-byte symbols, and is given a perfect signal to stop.

A list takes 26 s of a link at every check. The IBLT is 6 to 40 times leaner than ranges for scattered differences, which
is more than we had guessed. But links resend what they lose, so single records rarely go missing. What we meet is runs,
after a new upstream, and empty disks, where the IBLT needs over two minutes and yields almost nothing until it is nearly
done. Ranges were kept. A first frame of IBLT symbols, with ranges to fall back on, would save four round trips in the
second and third rows; it was not built.

One message serves every level. In a leaf, each range holds one of the asker's records, and the other side sends whatever
else it has there. Its verdict waits until those are acknowledged, so the last verdict means "you have it all". Ranges are
split at powers of 16, which fills the leaves: splitting evenly took 63 round trips for the 300, not 41.

## Listing the records

Digests are not kept up to date. Each probe lists the records in its range, and at `ic` that walked all 98,520 commands for
each division: 22 ms, on a busy machine and with debug assertions. Visiting only that division's issuers takes 10 ms, and
the roster 3 ms. With 20 divisions asking every 45 s that is 0.6% of a core, so no tree of digests was built.

## Ages after a restart

A restarted node knows no command's age. Whether a header had one was part of its digest, so after a restart every header
differed. Each was found, sent again, and flooded on to children who never lacked it, while the node waited to be ready. With
600 ms of delay a division of six devices was not ready in 60 s (swarm seed 2604).

Now each stream has one more record, the set of its numbers that lack an age, and it is answered with about 3 B for each.
Working out the downtime from one command and shifting the rest would be cheaper still, but rows on disk don't say which
start dated them, and the errors would add up over restarts.

## A team's return

An outage needs no comparison: each link's queue of names survives with its session. Yet in `ridge.toml` the team's critical
events took 23 to 28 s. In the first 14 s, a trace of its uplink showed:

| | bytes | now |
| --- | ---: | --- |
| receipts for 30 minutes of notices, repeated back to back | 9,800 | sent once, above the device, unless of an evacuation or a fresh command |
| probes, which found only what was already queued | 4,900 | a routine round waits up to 30 s for the backlog |
| copies of the team's own commands for its ancestors | 2,700 | after the critical events |
| critical events | 5,400 | |

On seeds 11 to 16 the p99 fell from 22.6–27.8 s to 11.6–16.5 s. Other parts changed between the two builds, so not all
of that may be due to the order of sending.

A device that joined another team applied nothing until a comparison had ended, three to five trips after its handshake. It
now names the last command that it has of each issuer in its first frame, and the crew sends what follows: a version list
of four entries. Only commands that it already held as a bystander wait, as their cancellations may be missing. Over 60
moves out of a cut, the worst wait for a first order fell from 4.5 s to 2.0 s, of which most was the handshake.

Repeating the head of a backlog until it is acknowledged looked sure to help, as nothing can be applied without it. Over 80
returns the first order came 180 ms sooner at p99, and the rest 220 ms later. It is in commit 4ec9246, and was taken out.

## What else failed

- **Holding probes until the upper node had caught up.** By the time that they were answered they were 25 s old, and every
  card that had been pushed since was sent again, at each tier in turn. A division took 74 s to start on real processes.
  Nodes now advertise when they can answer, which took it to 33 s in the simulator.
- **Checking every owed key at every poll.** That was a quarter of the simulator's time.
- **Leaving tracks for last.** They are a device's evidence of an old disk, so a crew must have them before it answers.
- **Dropping a stale row only if its whole range was unchanged.** A device can't vouch for other devices, so it drops roster
  rows that its crew lacks instead of pushing them. A new card beside such a row kept it for another round (seed 4819).

## Orders that waited for a comparison

An order issued as its division's node restarted took 4 to 8 s (20 teams, five seeds), and 10 s with 8,000 devices. A new
session began with an empty outbox, so each hop found the order by comparing, behind the roster's cards.

My first cure sent a new session the commands of the last 10 s. Most runs fell to 1.5 s, but some rose to 12 s: a command of
10.4 s was left out, and all the later ones wait for it. The second also carries over what the old session had not delivered, and
sends to children that have not yet turned back to their parent. Seven seeds then gave 1.2 to 2.1 s at p99. On a link that had
become slow, the order was now repeated before any trip had been timed, and filled the queue. Such repeats now back off.

That change also reshuffled a test into an old fault. A verdict waits for the records that it vouches for, and one of them,
a device's last start, was queued behind its thousand earlier ones. What a verdict waits for now goes first.
