# Comparing a track that never holds still

## The problem

A device's latest track changes about once a second, so the two ends of a link seldom have the same state of it. The comparison therefore looked only at its id and rank, and trusted the push for the rest.
[Bug 704](bugs/704-second-detour-keeps-an-old-position.md) showed a copy that no push would ever reach. The comparison has to see that, without finding 2,000 differences in every round.

## Options

Only the last was built. The figures are sums, for a division's uplink with 2,000 devices and a round every 45 s.

| option | why not |
| --- | --- |
| always hash the count of events | every leaf differs: about 12 kB a round, or 15% of the link |
| hash it once the track has rested for a while | the ends disagree about who rests. On a full link a copy is 12 s behind, so the wait must be 30 s or more, and with the round's 45 s that misses the promised minute |
| hash it for the devices that the link's list of the present lacks | both ends have that list. But a unit on a detour still reports presence to a poor parent, to which it sends no tracks, so the hole stays |
| push all of a side's tracks whenever it grows | it is one more push for one more case, and it resends what both ends have |
| **hash it unless this link has carried our state, or has it queued** | built |

The last needs no timer, and no agreement between the ends. Each already knows what has crossed, since readings are coded against that. If neither has anything that the link has missed, both leave the state out.
If both have the same copy from elsewhere, both hash the same state. In any other case they differ, each sends its copy, and the link has then carried it.

## What was measured

With ten devices reporting twice a second for 200 s, the comparisons of four tiers repaired no record (`tracks_that_a_link_keeps_up_with_never_differ_in_its_comparisons`).

## A wrong guess

Two swarm seeds in which a mayday's position stayed old looked like the same bug. They still failed with this fix, and had [a cause of their own](bugs/720-old-position-outranks-the-newest.md).
