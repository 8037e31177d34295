Status: fixed

# 6002: Cancellations and void routes did what no one meant

Covers 5003, 5004, safety 3, 5 and 6, ledger 11, depot 3, handsets 6, heavy H9 and channels 10.

## Found by
Models testing real processes from outside, and reading the manual's limits.

## How it showed, and why
| what showed | cause | fix |
| --- | --- | --- |
| The true route stood again, and no phone showed it | It had no new entry, and the void order's `replaces` hid it | It enters again as a `repeat`, and a void order replaces nothing |
| A thief's route expired, and ended the evacuation for good | The honest issuer signed the lapse | Only the last route's issuer signs it |
| Each rival was cancelled in favour of the other, and newcomers got nothing | Only standing orders were delivered | They get the lowest id, as a `repeat` with a doubt |
| A call-off was confirmed by an earlier withdrawal, and did not cross a huddle | Both had one rung and one label | A radio is pending until it has confirmed the end of each last route. A withdrawal has its own label |
| A leader's late cancellation called the evacuation off | It named the rivals that stood at its signing | It goes by those that its caller saw |
| Two writes at once both succeeded | Both read the replica, which lacked the batch | The second waits for the next batch. If the route that it meant to keep has gone, it gets `conflict` |
| A radio that returned after the sweep was told of a cancellation | The sweep forgot the lapse | The sweep has a mark for it |

## Cost
If the last route's issuer is gone for good, the earlier orders are never swept. A second write to one evacuation waits for one more fsync. The labels change the wire.

## Test
`orders/routes/ends.rs`, and `a_call_off_reaches_a_mate_that_has_the_withdrawal_of_each_route`.
