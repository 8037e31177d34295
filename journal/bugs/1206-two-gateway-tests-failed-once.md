Status: open

# 1206: Two tests of the TAK gateway each failed once

## Found by
`scripts/test` at `a826358c`, on a machine with four times as much to run as it had cores.

## How it showed
- In `test_an_order_that_a_later_one_has_overtaken_says_so_and_takes_its_place`, a paused division held the only copy of an order from a disk that `ic` had lost. For 120 s after it resumed, a crew's handset did not get that order.
- In `test_a_fix_that_waited_through_a_sleep_is_old`, the gateway reset the handset's connection.

## Cause
Neither is traced, as the tests keep no logs. The first passed 66 further runs, of which 50 had random pauses between the steps. We don't know whether the crew's node lacked the order, or only the gateway.
The second moves the gateway's clock back while that is stopped, and may have done so too early.

Each failed once more with every module on two cores. With stalling syncs, a revoked handset was once not shut out after its units had been paused, which may have the same cause.
Hundreds of further runs did not show them again. The tests now report each process when they fail.

## Fix
None.

## Test
Those two.
