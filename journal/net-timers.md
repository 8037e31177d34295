# Timers on a net

## The problem

The [first attempt at nets](nets.md) collapsed largely because of timers. They were made for a round trip of 100 ms, and a station waits seconds for its turn.
So links died while their stations were only waiting, questions were asked again before the first could be answered, and each of those took more air.
The round trip can't show that wait, since it leaves out the time for which the peer held a frame.

## One function

A `Timer` in `crates/node/src/period.rs` is today's wait and a number of periods, and gives the longer of the two. It is a type of its own, so no use of
such a constant compiles until it names a period: its link's, or the path's. The traces of 8 swarm seeds and 8 with bad links were the same before and after.

| way | why not, or why |
| --- | --- |
| one factor for every timer | A wait of 500 ms must grow tenfold on a net where one of 20 s need not grow at all. Only weighed |
| slow the node's clock on a net | ages, expiries and promises use the same clock. Only weighed |
| a period worked out from the settings | Every node could know every net's without being told. But the period depends on the load and on voice. Only weighed |
| **`max(today's, k × period)`, with the period from the link** | built |

## The path's period

A question for a missing order crosses up to two nets, and `ic` is on neither. So each advert has the sum of the periods on its sender's far side: to an upstream, that
of the slowest way down, and to anyone else, that of the way up. A node's path is its own two sums together.

- **It costs no byte.** The advert spent a whole byte on whether the uplink is poor. The other seven bits now hold the sum, in steps of 250 ms.
- **A period rises at once, and falls only when the estimate has halved.** Each change is an advert to every child, on the very net that is short of air.
- **A device's advert counts for nothing here,** or one captured radio could slow every timer above it. A captured relay still can, as far as the cap.
- **No timer grows past 45 s,** since deadlines are 60.

One slow crew slows the path's timers of all the units above it, for all their other crews too. A period for each record's own path would avoid that, and was not built:
those timers only decide how soon a loss is mended.

## What does not follow it

| timer | why |
| --- | --- |
| `PRESENT_FOR`, `PRESENCE_LAG`, `WAIT_TICKS`, `IssuedAt::ERROR_MAX` | they are promises |
| the comparison's `PERIOD`, 40 to 50 s | It was on the list. But the cap leaves it no room, and converging within 60 s rests on it |
| the age at which a mayday counts as held back, and a copy as fresh enough to need no vouching | a longer time would make a node claim more than it knows |
| how long an undated evacuation waits for its age | it would hold up the order to spare a repeat |
