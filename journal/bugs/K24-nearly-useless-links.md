Status: open

# K24: Deadlines are missed on nearly useless links

## Found by
The swarm; it is the journal's own.

## How it showed
About one run in eight misses a deadline on links that lose over 75% or run at under a third of their rate. With 2.4 kbps, 95% loss and 2 s of delay,
an order just after a restart was late in 114 runs of 200. With no restart it was late in 7.

## Cause
In part it is chance, which no design removes. That link sends 300 B a second, and what leaves in the last 2 s is too late. The shortest signed order is 92 B, a signature and the packet's headers,
so at most 189 copies fit. All are lost once in 16,000 times at 95% loss, 15% of the time at 99%, and 83% of the time at 99.9%. So no design keeps 60 s on every such link.

After a restart, four packets must cross one after another: a hello of 191 B, a welcome of 77 B, a first frame of 41 B and an order of 139 B. We drew a million runs in which each has the whole link until it has
crossed, and the next begins at once. Of those, 9% were late. An order alone was late in 0.2%.

The node is well short of that. In the 200 runs the session opened after a median of 39 s, and the order came after 63 s. The packets of three runs show where the air went:

- The upper node goes on sending frames in its old session, and the lower one answers those with resets. Both compete with the handshake.
- The nodes take the link for 20 kbps, so their first bursts overflow its queue.
- In the new session the order goes in such a burst, and its unanswered copies then put it behind presence for about 10 s.

## Fix
None can close it. The three wastes above could be cut, but each serves another bad link: the old session may be alive, a fast link that loses 95% needs the bursts, and presence has a deadline too.

## What failed
No change was tried.

## Cost
None, as nothing has changed.

## Test
`open_deadlines::open_an_order_crosses_a_nearly_useless_link_in_a_minute` is expected to fail. The swarm's gate keeps the rate from rising.
