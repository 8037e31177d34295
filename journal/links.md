# Links that are slow, shared or nearly useless

## The problem

391 of 10,000 random scenarios broke a promise, and 250 of those had a link that loses 95% or runs at an eighth of its
configured rate. The two want opposite things. A lossy link needs every packet sent twenty times, and a slow one must be sent
almost nothing, or its queue fills for a minute. Until an answer comes, they look the same.

## Finding a slow link

The first pacer slowed by half again whenever a round trip was long. A pause, jitter or a longer delay all look the same, and
it slowed to a sixteenth and stayed there. The second runs an experiment: stop for a while, and look again.

Traces of single links then showed four more ways to fail.

| what happened | cure |
| --- | --- |
| a receipt repeated back to back filled a 30 kB queue, so no acknowledgment came in time to stop it | 4.5 kB unconfirmed at most, then a trickle; three copies in a round trip at most |
| the pause was too short for the queue, and an 11 s trip was taken for the link's length | a trip counts as length only if it is the same after the pause |
| a slowdown of 16 took 80 s to wear off, past the check after a heal | it wears off ever faster, and at once when a trip is too quick for so slow a radio |
| on half duplex, both ends took 60% | each counts 65% of the other's air time against its own |

Charging 75% starved the quieter end of its acknowledgments, so the busy end repeated for ever. Bare acknowledgments now pass
every limit but the radio's own. Recovering in 10 s instead of 20 overflowed a 5 kbps link's queue for 9% of frames.

We considered a window set from the delivery rate, as BBR does, and timestamps to tell the two directions' queues apart. The
first collapses when the delay rises, and the second costs every frame two bytes. Neither was built.

## Nearly useless links

We first guessed that acknowledgments came after their frames had been given up. Commit `3130911` waited 6 s longer, and passed
568 of 600 scenarios against 565, which is noise. The larger cause was the handshake: one hello a second, answered once, gets
through both ways once in 400 s. Now hellos to a parent go every 150 ms for five minutes, and answers are repeated unasked.

Within a session, a link is *faint* after a long gap in the peer's numbers or when it loses 75%. It then repeats all that is
unacknowledged. After a relay restarts across a link that loses 90%, an order arrives in 10 to 23 s (8 seeds).

Repeating each sealed packet inside the link would have needed no change above it. But copies hide the loss rate that sets
their number, and hold up acknowledgments, so it was not built.

With 10% of packets corrupted, each damaged one used to ask its sender for a new session. It now takes four in a row.

## What is left

Of the 158 scenarios that had failed with just one of the two troubles, 34 still did after this. They mostly add a 2 s delay or
3 s fades to it. With both troubles a link passes 15 B/s, and a hello alone takes 13 s on average. The promise counts that as
a path, and allows 60 s for a handshake, a comparison and the order. We see no design that always meets that, and left those
scenarios in the swarm, failing. [Performance](../docs/performance.md#random-faults) has the count.
