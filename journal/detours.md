# Detours

## The problem

Promises hold over any path. That includes a crew that reaches its strike team only by way of the next strike team and the
division, so events must sometimes flow *down* to an ancestor.

## Options

- **Tunnel the tree's links over other hops.** Nothing else would change. But three hops lose 66% end to end, and a dead
  parent leaves no one at the tunnel's end. Not built.
- **Flood everything on every link.** Spare links would carry as much as uplinks, and a device has 400 B/s for all of its
  five. Not built.
- **A spanning tree, with records sent to whichever side needs them.** Built. One predicate, "does that side need this?",
  drives both forwarding and resync, so the two can't disagree.

Routes are path vectors. A detour waits 4 s: when a parent dies, its other children still advertise paths through it.

Failing over takes a unit about 15 s, far too long for an order. So fresh commands don't wait for routing: they go over the
standby links as well, every time.

## Finding a slow link

The first pacer slowed by half again whenever a round trip was long. A pause, jitter or a longer delay all look the same,
and it slowed to a sixteenth and stayed there. The second runs an experiment: stop for one trip's time, and look again. Its
first version refilled the queue before the answer came, and dropped 23 to 88% of frames on links of 15 to 2.4 kbps; it now
sends at its slowest until then, and drops none.

With 10% of packets corrupted, each damaged one asked its sender to start a new session. It now takes four in a row.

## What is still open

Most of the random scenarios that break a promise have a link that loses 95% or runs at 2.4 kbps. We guessed that
acknowledgments there come after their frames have been given up. Commit 3130911 waits 6 s longer on such links and repeats
more. It passed 568 of 600 scenarios against 565, which is within what any change does to them, so it was taken out.
Repeating a handshake's answer unasked, and fewer round trips before a device may apply, are the next things to try.
