Status: fixed

# A stalled disk hid maydays without end, gave false ages, and grew memory without a bound

## Found by
A model testing from outside, on real processes.

## How it showed
With its store's thread held, `ic` showed no mayday after 60 s. After a stall of 15 s a list gave an age of 0.7 s. A display that gave up and
asked again took a crew from 18 to 259 MiB in 80 s.

## Cause
A reply that shows a mayday or an order waits until that is saved. The wait had no limit, the reply was built before it, and it was kept after
its client had gone.

## Fix
A batch that has been out for five ticks counts as refused for reads: the held replies go, and critical events are fed from memory. The time that a reply has
waited is added to its ages. A client that goes takes its reply with it. Clients' own writes go on waiting, as they may yet be saved.

## What failed
- Five seconds by the clock. A process that is paused would then show unsaved maydays on a healthy disk. A pause is one tick.
- Building the reply again after the save. Under a flood there is always a newer unsaved row, so it would never go.

## Cost
On a disk that takes over 4 s for a commit, a mayday can be shown before it is saved. The display's crew now stays at 18 MiB. A disk that stalls
the node's own reads still holds up its loop.

## Test
`slow_disks::a_stalled_disk_hides_no_mayday_or_order_and_makes_none_look_fresh`, and `a_reply_that_waits_for_the_disk_is_dropped_when_its_client_goes`.
