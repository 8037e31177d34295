Status: open

# 6207: With no deputy, the critical events of a division that has gone home are on one disk

## Found by
A tester, which is a model, on real processes at `32c7234d`, with [6206](6206-ic-alone-holds-those-who-have-left.md).

## How it showed
A division was retired and packed up, and `ic` then started on an empty disk. That division's critical events were gone. Its open maydays are now kept.

## Cause
No other node that still serves has them.

## Fix
None. To treat its radios as wards would send a division's whole history to every other division, at 20 kbps and ahead of their comparisons. One witness should take it, behind all else. Until then, run a deputy, or keep the relay's folder.

## Test
`open_the_other_critical_events_of_a_division_that_has_gone_home` in `tree/units/last_holder.rs`.
