Status: fixed

# 3360: On nets, the last of several radios that change divisions can take over a minute to be current

## Found by
The test of 1703, `radios_that_move_to_another_division_on_nets_are_current_in_a_minute`.

## How it showed
In `2x2x3x5`, one of three movers was still catching up after 60 quiet seconds on seeds 15, 19 and 20, of 19 seeds that were run. Its replies said so.
`431e3c65` passes the test, and was late in none of 18 other draws. So it has probably become worse, but the change that did it was not found.

## Cause
The crew broadcasts about 60 orders to the movers that have asked for them. One that asks later is then sent them by letters, about three a second.
The other two are level by then, and each takes air to hand in 5 kB of its old division's orders.

- On seeds 19 and 20, the crew had that mover's later probes only after the first broadcasts.
- On seed 15, the mover got in after 26 s. It made no knock for 19 s after its third. The thin rounds of [3200](3200-a-crowd-jams-the-doors.md) may have added to that, which was not tested.

## What failed
Each was tried on the 20 seeds of that shape. In all of them, `audience` in `frames/nets/broadcasts.rs` also takes a lone station that waits for a verdict and is owed many orders.

| option | late seeds |
| --- | --- |
| Broadcast over 8 orders, on a crowded net | 15 |
| Over 8, on any net | 15, 20 |
| Over 4, on any net | 18 |
| The same, and a device keeps its old orders while the net is crowded | 18 |

None was kept, as none passes the test, and each changes the draws of other scenarios on nets.

## Fix
A trace showed that the late mover had mostly missed whole broadcasts by a part or two, and was then sent their orders by letters. A long broadcast is now a [transfer](../net-transfers.md), which goes on until every station has it.
One station's backlog goes the same way, and only one mover hands in the old division's orders.

## Test
`radios_that_move_to_a_division_with_many_orders_on_nets_are_current_in_a_minute`, with its first seeds, load and deadline. For a time it had wrongly been made an expected failure.

## It came back once
With [lists](../net-lists.md), seed 19 failed again. A mover's verdict came 26 s after its list, and it then handed back about 20 cancelled orders that the crew had just sent it.
A round now notes the orders that arrive while a list is out, and doesn't push those.
