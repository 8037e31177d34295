# Finding a test that failed once, with no log

## The problem
The whole suite passed, and then failed in its `interop` stage on the same commit and machine. Only the end of that output was kept, and it did not name the test.

## What we tried
| Conditions | Runs of a module | Tests that failed |
| --- | ---: | --- |
| A fresh clone and a fresh Python environment | 27 | none |
| Every module in a loop | 544 | none |
| All on two cores | over 100 | the two of [1206](bugs/1206-two-gateway-tests-failed-once.md), once each |
| Every sync stalls for up to 1.8 s, a quarter of the time | over 150 | seven |
| The same, but not on a disk in memory | about 500 | three |

We first suspected a package that had been installed by hand, and then the new tests of `gpsd` and `taky`. Both guesses were wrong.
What differed was the disk: the passing run had built in memory, and the failing one wrote its build to the disk that the nodes were syncing to.
The stalls came from a preloaded library that sleeps in `fsync` and `fdatasync`.

## What it found
- The `pytak` test wanted one row for a position. When the division is slow, `ic` gets a range first and lists the whole event beside it, as the manual allows. This failed most often, so it is the likeliest cause, but that is not proved. The test now wants every row to be that one event.
- A test killed the gateway once `ic` listed a mayday, which can be before the radio has saved it. It now waits for the radio's word too.
- [1500](bugs/1500-gateway-remakes-a-folder.md) was a bug in the gateway.
- One test of `direwolf` failed at a load of 120, where its real-time sound can't keep up.

The first shim also slowed the disk in memory on which tests keep the gateway's file for just this reason. Three of its seven failures came from that.
One more, in which a revoked handset was not shut out after its units had been paused, did not come again in 134 runs, and is listed in 1206.

## What changed
`scripts/test` repeats each failed stage's errors at its end. A failed test in `interop/` reports each process's status and last log lines.

## A second look at `direwolf`
Its two tests passed three runs of three at a load of 94 to 110 on 32 cores, in about 20 s a run. With the whole module at the lowest priority on one core, beside eight busy loops, five of six failed.
In the run that we read, a link lost 63% to 76% of its frames, and `--wait` exited 3. So what fails them is a lack of CPU for their own processes, and not the load as such.
The modems and the nets keep real time, so we found no sound change to the test. `scripts/test` already runs the simulations at the lowest priority.
