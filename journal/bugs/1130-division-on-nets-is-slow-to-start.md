Status: fixed

# 1130: A full division on nets is slow to start, and to take back a crew

## Found by
`sim` on `1x40x5x10` with nets for crews and teams, where every device writes its card at the start.

## How it shows
This is one run at `0e6b718c`, with 31 evacuations, and with 2 teams, 10 crews and 20 devices cut off for 300 s.

- 13 of 2,242 nodes were not ready after 120 s. `ic` gives no roll call until it has heard them all.
- An order was applied in 569 ms at the median and 3,141 at p99. It was confirmed in 3,112 and 51,014.
- One crew's devices were still catching up at the end, and three of them lacked a crew-mate's mayday that was 190 s old.
- Two deliveries of 157,140 missed their deadline, by up to 10 s, and 30 repeats were needless.

## Cause
At first a crew could take over five minutes. Stations were left without the net key, in [two ways](../net-air.md#the-roster), and each then got the roster by letter. Both are mended.

The rest was not traced. The crew that did not recover looks like one whose devices turned to the standby under load, which `acf2da4d` mends.
A later run had no wrong result and 17 late ones, with 11 nodes not ready. [The journal](../net-rejoin.md) traces most of those.

In `scenarios/together.toml`, with 44,822 nodes at `40b7d5b8`, 222 were not ready after 120 s, and three devices were still catching up after 60 quiet seconds.

## Fix
[The journal](../net-start.md) has what the last nodes were stuck on. One division is now ready after 91 s, where it took 141.

A small `together.toml`, at `3x3x3x6`, broke three promises on each of three seeds because of [1790](1790-two-relays-under-one-name-on-a-net.md). It now keeps them all on five of six, and in the other an added team is stale for too long.
[Later mends](../net-openings.md) shortened the handshake.

[The cards of other teams now go last](../net-spare-air.md), and one division is ready after 34 s. Neither the full incident nor the run with long outages has been repeated since.

## Test
`net_starts::a_whole_division_that_starts_at_once_is_ready_in_a_minute`, and `cards_that_overtake_a_verdict_are_not_searched_for`.
