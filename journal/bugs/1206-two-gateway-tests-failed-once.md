Status: fixed

# 1206: Two tests of the TAK gateway each failed once

## Found by
`scripts/test` at `a826358c`, on a machine with four times as much to run as it had cores.

## How it showed
- In `test_an_order_that_a_later_one_has_overtaken_says_so_and_takes_its_place`, a paused division held the only copy of an order from a disk that `ic` had lost. For 120 s after it resumed, a crew's handset did not get that order.
- In `test_a_fix_that_waited_through_a_sleep_is_old`, the gateway reset the handset's connection.

Each failed once more with every module on two cores. A revoked handset was also once not shut out after its units had been paused.

## Cause
Most likely the paused process was killed from outside. All these failures had a process under `SIGSTOP`. When tests ran in the background and the shell that had started them ended, whichever processes were stopped just then got `SIGHUP` and `SIGCONT`.
The first failures kept no logs, so this is not proved for them. These runs are all of the first test:

| run | failed |
| --- | --- |
| The shell ends while the division is paused | 4 of 4. The division had died of `SIGHUP` |
| The same, with that signal ignored | 4 of 4. In the one that we read, the division woke early, so its order came before the test looked for it |
| 14 loops that also pause every process at random | 13 of 444. All 13 were under way when the shell ended, and had lost the division to `SIGHUP` |
| The story in the simulator, 2,000 times with random gaps, and 4,000 with pauses and stalled disks too | none. The crew had the order within 38 s |

## What failed
We first read the gateway for a lost wake-up, and found none. Hundreds of plain reruns had shown nothing, as their shell stayed open.

## Fix
The product is unchanged. A gateway test that resumes a process now first checks that it is still alive, so this cause names itself.
