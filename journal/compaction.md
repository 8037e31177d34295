# Compaction

## The problem

A season brings 800 commands a minute and many restarts of every device. Forgetting an ended command is dangerous twice
over: a node that returns can revive it, and a newcomer can wait for ever for its number.

## Commands

A watermark, "everything below n has ended", is pinned by one command that stands for good. A floor on epochs would be
worse than useless: an issuer with an empty disk starts again at epoch 1, and its next evacuation would be dropped as old.
Waiting until everyone has seen the end is blocked by one silent device. None of these was built.

An hour after a command ends, its issuer signs a *sweep*: the set of that stream's ended numbers, which is a run or a few.
Nodes drop those commands and their receipts. A node that still speaks of one is answered with the sweep. When a stream has
nothing left its sweep goes to disk alone, and the issuer's next command opens a new stream.

A device that missed a cancellation must still show it. A cancelled command with an expiry is kept until then, so a swept
one that had none must have been cancelled.

An issuer that loses its disk takes no unsigned word of its own commands, so it never heard of those that had expired, and
they stayed in memory below it. Units now send it the signed bodies of such commands, at the lowest priority. Two other ways
were ruled out on paper. Sweeping on a bare header would let a captured relay end a standing command. Letting every node
forget expired commands by itself would revive them when an issuer that had been switched off came back.

## Devices

Earlier starts can't be forgotten, as their critical events are kept for the season. They are paged out instead: each node
folds them into one tally and two digests for each device, and reads them back from its disk when a digest differs. That
is a local choice, and needs no agreement. Visitors who have left are dropped in the same way.

## What a captured device can add

It may speak only for itself, but it could invent receipts and starts without end.

A receipt can't be refused just because its command is unknown: it may have overtaken the command, or have come with a
device from another team. So every node holds up to 1,024 such receipts for each device, and leaves the rest to a later round.

Refusing starts past a limit would silence an honest radio that had crashed in a loop, and a limit on their rate is no bound
over a season. So every node keeps 1,024 of a device's starts: the latest, then those with events, then the newest. The rule
is the same everywhere, so nodes still agree, and a crash loop pushes out only empty starts.

## Measured

`crates/sim/tests/memory.rs` runs eight nodes under steady commands, moves and restarts, and charges each allocation to the
node that made it. It compares each node's peak. An earlier version summed what killing the nodes freed at the end, which
could hide both a peak and one node's growth.

| case | lowest peak of a node | highest | most that a node grew |
| --- | ---: | ---: | ---: |
| 30 minutes behind a ridge, and the return | 46,786 B | 85,280 B | |
| 12 hours | 46,786 | 85,945 | 5.4% |

The load is light: one event a minute for each device. Counting peaks found that a device read 1,500 chunks of history into
memory at each start before it threw nearly all away, which took it from 46 kB to 390 kB.

Over 60 days, the peaks of a rebooting device and its ancestors doubled, from 62–86 kB on day 2 to 142–179 kB. Each new start
brought all 240 earlier ones back from disk, and the device then offered them all again. A start that outranks the rest now
leaves a long past where it is, and a comparison looks into one only if it still differs 20 s later. After 240 quick reboots
the ancestors' peaks are within 5% of those after 12.

That left the device itself, at 80 kB on day 60 against 60 on day 2. At boot it read all its starts, which lie on disk in
the order of their random names, and only then sorted and folded them.

| option | verdict |
| --- | --- |
| save the folded past as a record | a second copy of the truth, to keep right through raised ranks, dropped starts and old disks; not built |
| note with each folded value the rank that gave it | makes folding order-free, but costs `ic` those ranks for every device, for good; not built |
| fold a start as it is read, once later ones have replaced all its values | chosen: tallies and digests are sums, so only the values need an order. One start for each value stays until the end |

With `ECHELON_SEASON_DAYS=60` the device now peaks at 60,027 B on day 2 and 58,897 on day 60. The node that grew most, a crew,
went from 71,790 to 76,970, and was at 78,757 on day 4. One node's peaks can be 15 kB higher from run to run, in both
measures alike, probably because the first to code a text is charged for a table that the process shares.

A day's peak is also noisy, and unrelated changes to the protocol failed the test by moving it. In eight days, a crew and a
strike team had peaks 10 to 16% over their second day's. Backtraces at each new peak showed one cause for most: trimming
dropped an eighth of the cap in one batch, as a list of keys, and now and then a move's batch fell on top of it. At the real
cap that list was a mebibyte of one-event chunks on a device. A batch now drops 32 chunks unless the cap needs more, and
reserves its room once. The rebooting device's peak fell from 60 kB to 48. In ten days one peak was still 14% over: a mover's
recent events, which come in blocks of 16, arrived with its receipts. So the test can still fail by that chance.
At `3afe841` the 60 days passed, with each node's last day within 6% of its second, but the four days that CI runs failed: a crew's
peak was 11% over. Backtraces showed frames full of a mover's receipts, each keeping a list of what it had carried. The entries
were as large as a report of presence, and the lists had room to spare. With the report boxed and the lists trimmed, it is 7%.

## What is still open

- A node still reads all of one device's starts back, until its next compaction, when they differ from a neighbour's or a
  mayday comes ahead of its start's track. The limit of 1,024 bounds that.
- A captured device can fill its ancestors' disks with critical events, which are never dropped, until it is revoked.
- If an issuer loses its disk, a command whose body no unit holds is never swept. Its header stays, at about 100 B.
- A link carries one start of a device in each round trip, so an empty disk takes minutes to get hundreds of them.
