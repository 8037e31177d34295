Status: open

# 1550: A net may not recover for minutes after its head returns

## Found by
The outside check of the release, on real processes.

## How it shows
- A crew's head was cut off for 59 s, while reassignments brought it more devices. After 125 quiet seconds, members were still absent or catching up, or lacked an evacuation or open maydays.
- After moves of units, an emptied team and a crew's new relay each stayed `catching_up` for over 200 s. Replies said `stale` or `partial` meanwhile.
- A roll call that was neither stale nor partial lacked two newcomers, whose links to their crew had been up for 9 s at its `targets_age_ms`. It named them 4 to 6 s later.

## Cause
In the first, the standby goes on calling beside the head. In `sim`, both then send the backlog of orders, and leave the stations about a quarter of the air.
That failed on all of eight seeds: `1x1x2x11`, with 20 orders a minute from each unit, a head cut off for 59 s, and one crew reassigned to the other.

The third is fixed, as [1700](1700-whole-before-a-newcomers-card.md).

## Fix
The two callers are mended, as [the journal](../net-overload.md) tells. The scenario above, which leaves 22 devices on one net with 60 orders a minute, still breaks promises on all eight seeds,
with about a tenth of the violations. That is overload, and belongs to [bug 1160](1160-crowded-nets-fall-behind.md).

For the second, two causes are mended: [1790](1790-two-relays-under-one-name-on-a-net.md) and [1791](1791-summons-fill-a-net.md). Of 80 small simulations with moves, new relays and emptied teams, one was then late, and none was wrong.
**The field check's plan `nets-tree` still fails,** on seeds 1 and 4 of `f7256277`, in a development build with every letter logged. One device was still stale at the end, and another was still pending on cancelled orders. Those two were not traced.

An added crew there was still catching up after 100 s, and was never stuck. Its team's net gave it a turn about every 3 s, and its comparison took some ten round trips in a row.
Its first verdicts waited 30 s behind changes to the tree. It then pushed changes of its own, and so compared again from the top, with one level of ranges for each round trip.
Several of its turns held one short letter beside what was probably a hello to the standby. Next, try putting that hello behind the comparison, and splitting at once when a small section is compared again.

[A later round of logs](../net-joins.md) mended more. With a head dead for 70 s, evacuations now keep their deadline in crews of 20 and with a key-up of 150 ms. The head itself is still `stale` for more than 60 s after it returns.

[Quicker handshakes](../net-openings.md) did not mend that: six seeds of six still fail, and the last device is level 57 to 78 s after the return. In one logged run the head sent 77 kB in those 70 s, and the devices' turns took 30 s.
The devices came over during 30 s, and the same missed orders were broadcast for each batch. One evacuation cut into six rounds, as it was new to each batch, and welcomes were lost with them.
Each device also searched the roster for the same few records. Next, try not cutting in for a station that is opening its session, and a mark with the first verdict on the roster.

With [lists](../net-lists.md), the head is current in time on 6 of seeds 1 to 10, against 3 with lists alone. Its sessions take 20 s to open, which is about 0.9 s of air for each radio, and the one transfer waits for them.
After that each radio has a turn every 6 to 8 s, and the last to be level is one whose acknowledgments were lost. Next, put the net key in the welcome, which saves a turn for each radio.

## Test
For the first, `nets::a_crew_whose_head_returns_to_a_busy_net_keeps_every_promise`. It has 30 orders a minute, and no reassignment.
