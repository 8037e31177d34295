Status: fixed

# A full disk showed a mayday or an order before it had tried its reserve

## Found by
A model testing from outside, on real processes.

## How it showed
A crew's disk had filled, and refused telemetry. It listed a new mayday, or gave it among its events, and was restarted. With the caller dead,
the mayday never reached `ic`, though the reserve had room for it.

## Cause
One refused batch counted as a disk that takes nothing. For the next second every reply went out without waiting, and critical events
were fed from memory until a batch succeeded. But what a full disk refuses, every second, is telemetry.

## Fix
The saver remembers which rows of orders and maydays, and how many critical events, the disk has itself refused (`disk/shown.rs`). Only those
are shown unsaved. A row that changes is untried again. After a refusal of mere telemetry, a batch that a client waits for goes at once.

## What failed
- One flag, for whether the last vital batch was refused. Room may have come since, and a new mayday would be shown without a try.
- A try for every read. A console reads again at each new revision, which a refusal used to raise, so the two would have spun.

## Cost
On a disk that takes nothing at all, a new order or mayday is shown up to 1 s later. No format changed.

## Test
`slow_disks::a_full_disk_saves_a_mayday_in_its_reserve_before_it_is_listed`, and the two like it for the feed and for orders. The simulator's
full disk refused everything, which is why it never showed this. It now has one that keeps a reserve.
