Status: partly fixed

# 4200: Real-time tests outside the browser could fail by chance

## Found by
Two full runs of `scripts/test` that failed by chance ([3900](3900-a-browser-test-heard-the-last-tests-evacuation.md)). A model then read the tests of `crates/cli` and `interop`, and ran the stages again and again.

## How they were shaken
The first plain runs found nothing, even at a load of 600 on 32 cores. A sleeper on that machine was never over 15 ms late. So a copy of the program was linked with a library that delays its calls, in four ways:

| delay | what it does |
| --- | --- |
| jitter | holds one fsync in 10 for up to 0.1 s and one in 150 for up to 1 s, and a few wake-ups for up to 0.4 s |
| stall | stops every fsync to the disk for 3.5 s in each 13 |
| slow | adds 60 ms to every fsync to the disk, and 0.2 s to each write of the gateway's memory |
| lag | in one process of three, holds a third of the wake-ups for up to 0.2 s |

The steady delay of `slow` found the most, and in one run. Random delays took several runs to find two of the same races.

## What failed, and why
No failure was the product's.

| test | cause | it now |
| --- | --- | --- |
| `test_gps_polls` | It counted fixes in 48 s, and got 12 where it wanted 13. The polls are no coin tosses, as 3900 supposed: the time of each save shifts the next poll. For that reason a long run also lets the bug that it guards against drift out of step, and pass | has a gpsd that stays blind to any poll a whole second after a miss, and waits for 13 fixes. The daemon's own test counts the rate in virtual time |
| two in `test_tak_memory`, and one each in `test_tak_callers` and `test_tak_ridges` | They killed the gateway before its background write. It then rightly confirmed a call a second time, or did not know that the handset had had a fix | wait for that write. So does one more in `test_tak_callers`, which has the same steps |
| one in `test_tak_holders` | It read the gateway's memory before there was one | waits for the file |
| `test_tak_alerts` | It pauses a crew while 41 orders are issued. When that took over 20 s, the radio found another relay and got them in turn, so it never showed an alert | pauses the radio too. With 1.1 s added to each order, the old test failed and the new one passed three times |
| the stage `drill` | The checker misjudged overlapping reads | [4201](4201-the-checker-orders-reads-that-overlap.md) |
| one in `test_tak_places` | It took a late chat about the first fix for the answer to the second, and sent a third, which replaced that | waits for the second to be saved |

With the pause between two searching polls patched to 1 s, the new test of the polls fails. The tests that kill a gateway straight after `NOT SENT YET` still do so, since that chat promises the write.

One more was found by reading. The tests of `crates/cli` started each node on a port that the system chose, and started it there again after a kill, while dozens of other tests were being handed ports. They now count up from 25,000, on an address of the test process's own.

## Suspects that did not fail
`a_wait_whose_relay_dies_still_names_those_who_were_not_safe` and the repeater's flight under `up` passed in every run, and are unchanged.

## An overloaded machine
Twice, at loads of 800 to 1,300, the machine's median fsync rose from 2 ms to between 0.2 and 0.8 s for minutes. Each of these failed once then. All but the last are unchanged:

| test | what happened |
| --- | --- |
| the stage `audit`, in two runs at once | A node did not start in 30 s. In the run that was traced, it was salvaging a damaged store, and took 30.5 s |
| the stage `drill` | A radio showed an order from memory and was killed ([4202](4202-a-real-disk-stall-fails-the-drill.md)) |
| a caller's point in `test_tak_places` | One report saved no position. By reading, the gateway dropped it after 2 s, as it should |
| `test_direwolf`, and the README's evacuation | `--wait` ran out of time |
| a flood in `test_tak_limits` | A mayday waited behind the flood's, and each took 1 s to save |
| a slow handset in `test_tak_limits` | The gateway dropped it, after the test had not read it for 40 s |
| `a_radio_that_is_off_is_ordered_once_and_a_later_roster_takes_that_back` | The post planned a reassignment just after the radio had confirmed one. By reading, the receipt had come before the record of the move. The test now waits for the plan to be empty |

The disk itself was mostly idle. A writer that is starved of CPU can hold up other processes' fsyncs: eight on one busy core delayed one by up to 1.5 s at the lowest priority, and by 2.6 s in the idle class. That was one trial of 10 s each, and does not prove that this caused the two stalls.

In one drill, a node died of SIGKILL within 5 s of its restart. Another job on the machine was ending processes by stale ids in that minute, which is very likely the cause.

## The counts
The runs are of `3804d2d4`, `441ad497`, `578d68a4` and `bb5fd7d8`. They leave out one run of `scripts/test`, in which `drill`, `audit` and `interop` failed in the first stall.

| stage | runs | of those, with delays | failed | why |
| --- | ---: | ---: | ---: | --- |
| `interop` | 29 | 21 | 6 | five before the fixes above, and one by overload |
| `drill` | 14 | 1 | 5 | four by 4201, without its fix, and the SIGKILL |
| `audit` | 12 | 0 | 1 | overload |
| `examples` | 10 | 1 | 2 | overload |
| `tests` | 5 | 3 | 1 | the roster's race. One more failed only because the copy of the program had another version |
| `python` | 1 | 0 | 0 | |

`tests` and `python` fell short of the ten runs that were planned, as each takes 7 to 10 minutes of CPU. No drill was run with the fix of 4201. Three of those four histories were kept, and pass with it.
