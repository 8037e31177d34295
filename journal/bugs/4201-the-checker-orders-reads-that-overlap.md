Status: fixed

# 4201: The checker put overlapping reads of the maydays in the order of their replies

## Found by
Running the stage `drill` again and again ([4200](4200-chance-in-the-real-time-tests.md)). One run of the first ten failed with "ic at 149.555 s hid the mayday …, which it had". In that minute one fsync on the machine took 1.3 s.

## Cause
The node was right. A reply waits until all that it shows is on disk, and just after a start the drill reads a node's lists every 0.1 s. So one slow fsync holds several reads, and their replies then race over separate connections.
The checker took the order of their arrival for the order of the lists. In the simulator the two are the same.

The failed run kept no history. A short drill that restarts `ic` nine times failed alike in both runs with stalled fsyncs, and in one of two with jitter. In those histories the lists only grow, if they are put in the order in which they were asked for:

| sent | replied | maydays |
| ---: | ---: | ---: |
| 53.022 s | 54.8933 s | 17 |
| 54.867 s | 54.8989 s | 25 |
| 53.212 s | 54.8990 s | 18 |
| 53.412 s | 54.8991 s | 19 |

## Fix
A list must have a mayday if any reply of that start had listed it before the read was sent. The order of sending would not do either, as two requests can race just as their replies do.
A mayday that is truly hidden is still caught, by the first read that is sent after it was shown.

## Test
`a_list_may_lack_a_mayday_that_only_an_overlapping_read_has_shown` in the checker's histories. Its first case is the false alarm, and the other three must still be caught.
The three histories above pass with the fix. So do those of three later whole drills, which had failed in the same way.
