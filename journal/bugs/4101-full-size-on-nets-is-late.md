Status: open

# 4101: At full size on nets, some receipts and some crew-mates' presence are late

## Found by
`scenarios/together.toml`, on seed 4101 of `3804d2d4`. [The journal](../together.md) has the figures.

## How it showed
`converged` had 28 findings, all of them only late. In each of the ten that the report keeps, a radio listed a crew-mate as absent at the check.
`ic`'s orders were applied in 2.6 s and confirmed in 17 s at the 99th percentile, against goals of 1.5 and 4.5.

## Cause
Not traced. The presence showed in no smaller run, and may be [2320](2320-lost-acknowledgments-kill-an-idle-link.md).
The deputy's order was confirmed in 3.5 s. So the slow receipts are probably those of the order that `ic` gives a second after its return, when each division also has 80 kB waiting for it.

## Test
None. A run takes 145 minutes of CPU.
