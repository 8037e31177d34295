# Resync

## The problem

After a restart or a new upstream, two nodes hold nearly the same few thousand records, or one holds none. The exchange
must survive being cut at any point, and a device must know when it has ended, as only then may it apply commands.

## Options

| option | for 2,000 equal cards | fault |
| --- | ---: | --- |
| a list of versions | about 8 kB | five seconds of a link, at every check |
| a digest for each fixed bucket | about 200 B | one missing command resends all of its issuer's |
| digests of ranges, split where they differ | about 20 B | a round trip for each level |
| rateless IBLT | about 1.35 symbols for each difference | no partial progress, and poor when one side is empty |

These are by arithmetic; only ranges were built. One message serves every level. In a leaf, each range holds one of the
asker's records, and the other side sends whatever else it has there. Its verdict waits until those are acknowledged, so
the last verdict means "you have it all".

An outage needs none of this for telemetry. Cursors survive with the session, and each device's newest state goes first.

## What failed

- **Holding probes until the upper node had caught up.** By the time that they were answered they were 25 s old, and every
  card that had been pushed since was sent again, at each tier in turn. A division took 74 s to start on real processes.
  Nodes now advertise when they can answer, which took it to 33 s in the simulator.
- **Checking every owed key at every poll.** That was a quarter of the simulator's time.
- **Leaving tracks for last.** They are a device's evidence of an old disk, so a crew must have them before it answers.

A device can't vouch for other devices, so it drops roster rows that its crew lacks instead of pushing them.
