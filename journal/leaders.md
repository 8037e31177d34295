# Leaders

## The problem

Only a relay could give an order, and a relay is in a truck. The supervisor or crew boss who sees the fire turn is on foot, with a handheld.

## The design

The radio signs an ordinary API call, and the relays pass it hop by hop to the unit's relay, which takes it as a client's. The reply comes back signed by that relay.
So a leader's order is the unit's own, with one more field, and no rule about orders or roll calls is written twice. A call is no record: nothing stores or compares it.

| option | why not |
| --- | --- |
| the radio signs the order itself | every node would have to agree on who led the unit when it was signed, and a removal would have to void orders that people are obeying. A handheld also lacks the roster and the departures that an order is signed with |
| the request is a critical event | it would be kept and backfilled, so an evacuation could be given an hour after it was asked for. Reads would need another way |
| the radio holds the unit's roll calls | that costs air all the time, and its crew's relay holds only its own part |

None of these was built.

## Decisions that took thought

**The deadline is on the relay's clock.** Radios share no clock, so each reply tells the relay's start and uptime, and a call names a deadline in those terms. A copy that is
held back or replayed is then dead after five minutes, and at once if the relay restarts. The radio signs it again for the new start, and its token makes the two one order.

**The radio asks the time as soon as it is named.** That call carries its key, which the relay keeps. An order then needs one round trip and fits one frame.

**A refusal after a restart is `unknown`.** The earlier start may have saved the order.

**Writes travel as maydays do, so they are rationed**: 300 B/s for each leader and neighbour. With one allowance for each leader, any neighbour could have spent it.

## Measured

In the simulator, with 20 evacuations each way. The times are from the call to the inbox, as median and 99th percentile in ms.

| unit | the relay's own | a leader's |
| --- | ---: | ---: |
| a crew of 10, on links | 79, 264 | 242, 472 |
| a division of 200, on links | 234, 364 | 645, 980 |
| a crew of 10, on a net | 172, 500 | 540, 3,256 |
| a division of 60, its crews on nets | 330, 620 | 934, 1,629 |

The goal was at most 1 s more on links, and 2 s on nets. The crew's slowest orders on a net miss it, and I did not trace them.

With plain JSON, the leader's medians were 294, 936, 2,172 and 2,455 ms. Twelve common phrases now go as a byte each, which saves about 65 B.

## What went wrong

At first no call crossed a net, as calls were taken only after a datagram of a link. Every promise held, as the checker asked nothing of a request that got no reply.
It now requires that a request with a steady path for 60 s is given or refused.

## Left out

A leader can't preview an order. A cancellation is shown under the unit's name, as its bytes have no room for a leader's.
