# The design, and the arithmetic behind it

## The problem

A link carries 2,500 B/s and loses 30%, which leaves 1,750 B/s with headers.

| uplink | events a second | budget for each |
| --- | ---: | ---: |
| crew | 10 | 175 B |
| strike team | 50 | 35 B |
| division | 2,000 | 7 bits |

A sealed frame costs about 49 B before it says anything: 28 of UDP and IP, 1 of frame number, 16 of tag, and 4 of
acknowledgment. A signed order of 40 characters is about 122 B more, so 68 ms on the air. A version vector of 40,000
writers would be some 160 kB, or a minute and a half of a link. A strike team that is away for 30 minutes saves 90,000
events, which at 8 B each would take its whole uplink for seven minutes.

So nothing that grows with the incident can be in a message, no backlog can be replayed, and a division's telemetry
can't go up whole under any encoding.

## What limits Peat

These figures come from the project's prior-art survey of Peat `b2e6036` (spring 2026). We did not repeat them, and
later releases report fixes.

The suspicion was aggregation: one list of all teams, and summaries recomputed from scratch. The list does not exist, and
recomputing took 1.9 ms for 2,000 members. Our own summary from scratch takes 0.18 ms. The limit is the radio. Peat's best
case spent 787 B on the wire for a 63 B position, and sent it in a reliable stream, where a stale value holds up its
successor. With 50 devices on one link, 2.5% of updates were seen. We spend about 14 B of a strike team's uplink on an
event, counting losses, headers and all its other traffic.

## What we took from the literature

We read the abstracts of the first two and the survey's summaries of the rest.

- Almeida, Shoker and Baquero (arXiv 1603.01529): ship deltas against what a neighbour has acknowledged. Their counters
  assume a disk that never rolls back, which ours may, so our cursors live only as long as a session.
- Enes and others (arXiv 1803.02750): don't send a delta back, and forward only what was new.
- Scuttlebutt: one version for each writer, and replies that can be cut anywhere.
- Astrolabe: summaries by zone. It can count a mover twice, which is why every ancestor keeps a row for each device.

## The choice

Links queue keys, and read the record when the radio is free. Records have one writer or only grow. Whatever a cursor
can't know is found by comparing digests. One sans-IO state machine runs in the daemon and in the simulator.

An acknowledged set of keys for each link was chosen over a sequence-numbered log with a cursor. A log gives one number
for each link, but priorities and each side's different needs punch holes in it, and it then needs the same set. We did
not build the log.

## Wrong guesses

- We expected the protocol to be the hard part of getting a first run through. The first simulated run broke one promise,
  three times, by dating a coarsened range from a later critical event. The real trouble was presence, which flickered at
  every move and detour: see [presence.md](presence.md).
- We thought that a periodic digest check made a missed push harmless. It runs every 45 s for each hop, and promises allow
  60 s in all. Each record that becomes needed somewhere *because a device moved* has to be pushed. The random scenarios
  and the outside audit found three such kinds: tracks, commands to the device, and its cancellations.
