# DNS names as addresses

## The problem
A division on a cellular or satellite link gets a new IP address without warning. `unit address` can say so, but someone must notice first, and the news can't reach a child that dials the old address from behind NAT.

## Options
Only the last was built.

| when to look a name up | verdict |
| --- | --- |
| once, on the post | it is an IP address again, with the same fault |
| as its record's lifetime ends | it needs a DNS library in place of the system's resolver, and spends air while all is well |
| in the node's own loop | a lookup can block for many seconds, and orders would wait behind it |
| **on a thread, whenever a datagram is to be dialled and the last lookup is 5 s old** | the node already dials only a unit that is silent, so nothing in it changes |

Signed changes already held addresses as text, so no format changed. A failed lookup keeps the last answer, since the name server is often behind the very link that is down.
With several addresses, each datagram takes one by the clock's microseconds. Taking them in turn was weighed: a hello goes with a proof, so with two addresses every hello would go to the same one.

A name is checked only for its form. To refuse one that the post can't find would stop a post without a name server from giving one that the field can use.
`192.0.2:1` is refused, because the system's resolver reads it as `192.0.0.2`.

## Not built
Several addresses for one unit other than by its name, and a rate for each uplink: [Backhaul](backhaul.md) has their draft. `--peer` and `init --deputy=` still take only IP addresses.
