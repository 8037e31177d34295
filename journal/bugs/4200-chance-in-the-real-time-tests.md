Status: fixed

# 4200: Real-time tests outside the browser could fail by chance

## Found by
Two full runs of `scripts/test` that failed by chance ([3900](3900-a-browser-test-heard-the-last-tests-evacuation.md)). A model then read the tests of `crates/cli` and `interop`, and ran the stages again and again.

## How they were shaken
Plain runs found nothing, even at a load of 600 on 32 cores. A sleeper on that machine was never over 15 ms late, though one fsync took 0.95 s. So a copy of the program was linked with a library that delays its calls, in four ways:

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
| one in `test_tak_places` | It took a late chat about the first fix for the answer to the second, and sent a third, which replaced that | waits for the second to be saved |

With the pause between two searching polls patched to 1 s, the new test of the polls fails. The tests that kill a gateway straight after `NOT SENT YET` still do so, since that chat promises the write.

One more was found by reading. The tests of `crates/cli` started each node on a port that the system chose, and started it there again after a kill, while dozens of other tests were being handed ports. They now count up from 25,000, on an address of the test process's own.

## Suspects that did not fail
`a_wait_whose_relay_dies_still_names_those_who_were_not_safe`, `test_tak_alerts` and the repeater's flight under `up` passed in every run, and are unchanged.

## Not explained
In one drill, a node died of SIGKILL within 5 s of its restart. The drill signals only children that it has not reaped, and the kernel logged no lack of memory. Other models' jobs shared the machine, whose 32,768 process ids came round in about a minute, so a stale id is the likely cause. That is a guess.
