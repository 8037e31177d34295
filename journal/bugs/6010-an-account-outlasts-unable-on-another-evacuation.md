Status: open

# 6010: An account outlasts an `unable` to another evacuation

## Found by
A model, while fixing [the same for `safe`](6000-setbacks-stayed-on-their-route.md).

## How it shows
Someone is accounted for on one evacuation, and then answers `unable` to a later one. The later roll call has them as unable. The earlier still has them as accounted for, and `--wait safe` on it exits 0.

## Cause
The radio ends its own `safe` on the others, but is not sent accounts. No node orders the records of two evacuations.

## What to try
Have the radio give that `unable` on every evacuation that entered its inbox earlier, answered or not. `spread_unables` in the checker must then allow it. That also turns an `accepted` there into `unable`, and ends that order's alarm.
A rule for readers alone would lapse with the later order's sweep, and differ on an issuer that lacks that order.

## Test
`open_an_unable_to_a_later_evacuation_ends_an_account_on_an_earlier_one`.
