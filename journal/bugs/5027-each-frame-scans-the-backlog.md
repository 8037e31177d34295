Status: fixed

# 5027: Each turn of a link looks through its whole backlog of orders twice

## Found by
A profile of [the longest test](../ci.md#the-idle-class-and-the-longest-test), in which `Framing::role` took 58% of the time.

## Cause
`role` asks whether anyone waits for one of the queued orders, and whether one is an evacuation. For a backlog of old notices both answers are no, and come only after the last key.

## Fix
With 32 orders or more queued, an outbox keeps a set of those that may still press. Headers and notices that are over 30 s old leave it for good, and both questions go by that set.
An index of evacuations would have ended only one of the two scans.

| notices queued for a dead team | CPU for two minutes, before | after |
| ---: | ---: | ---: |
| 1,700 | 0.74 s | 0.26 s |
| 17,000 | 14.1 s | 6.8 s |

Each is one run of the tests' build, on a busy machine. What is left still grows with the backlog. By a profile it is the tick, which looks through all standing commands for evacuations and reassignments.
`Exchange::passing` also still looks through the backlog for each frame of orders, and a backlog of reassignments is not sifted.

## Test
`outbox::tests::a_backlog_of_orders_is_looked_through_once`. The 48 hashes of the `traces` example are the same with the sifting and without, as is the history of a scenario with a backlog of 1,500 notices.
