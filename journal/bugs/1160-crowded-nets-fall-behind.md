Status: open

# 1160: An overloaded net falls behind

## Found by
`echelon sim --nets --swarm`, and runs that changed one factor at a time. [Where a net's air goes](../net-air.md) has the figures.

## How it shows
Crews of 20, 9.6 kbps, a key-up of 150 ms and voice each broke promises with no fault at all. Each of those now keeps them, in one run.
But about a quarter of the swarm's seeds are still late, and of the first 100 on a fixed tree, two are wrong:

| seed | load | result |
| --- | --- | --- |
| 19 | a burst of 500 long critical events at 9.6 kbps, many of them maydays, while each device moves every 18 s | after 300 quiet seconds, some devices still lack some of a team-mate's maydays |
| 39 | the same moves, and 100 orders a minute, at 9.6 kbps with two crews on one channel | a roll call that is not stale names a device which left its target over 60 s before the order. It is `pending`, and later `left` |

With a deputy and a changing tree, one of 24 seeds was wrong, before the last mends. Over 20 devices had been reassigned to one crew at 9.6 kbps.

## Cause
The net is offered more than it carries. A mover needs a knock, a handshake and its card to be known in its new crew, which on such a net can take longer than it stays there.
The issuer then lists it where it was last heard, as it would a device that is cut off. Nothing in the reply says that the move may be unknown.

## Fix
Evacuations, their receipts and single maydays [now go first](../net-overload.md#what-goes-first). The rest still falls behind. So does a crew of 22 with 60 orders a minute after its head returns,
and on two of eight seeds of that a roll call named a leaver. `init` refuses a net whose round is over 5 s.

An evacuation [now lends its priority](../net-joins.md) to the orders that it waits for until it is confirmed. Voice together with a dead head still makes evacuations late, at 9.6 kbps or in crews of 20.
On a crowded net, [routine turns now give way](../net-openings.md) to newcomers and to those who are catching up, and a mayday ranks with a roll call.
The seeds 92000139, 169, 353, 369, 418, 515, 549 and 585 have still not settled at the check. Five move every device every 18 s.
In one minute of 92000353, a team's bursts took 50 kB of the channel's 72 kB, and its crews' turns 10 kB more. Those bursts held about 16 kB of records, over half of it orders.

A crowd that joins one crew on radios with a key-up of 100 ms also overloads its net. In [three such runs](../together.md#known-hard-cases), evacuations came after 100 s or more, and in one of them some had not come by the check.

## Test
`open_deadlines::open_a_crowded_net_keeps_its_teams_maydays_current`, which plays a flood of 130 maydays at 9.6 kbps, and then crews of 30. The roll call that names a leaver has no test of its own.
`open_bugs::scenarios` plays [two crews that merge](1160-two-crews-merge.toml) on narrowband, with no fault, and has evacuations that are late.
`nets::an_overloaded_net_carries_evacuations_their_receipts_and_single_maydays_first` holds the part that is mended.
