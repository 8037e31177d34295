Status: partly fixed

# 440: A visitor who had gone home long before an order is named `left`

## Found by
A model testing from outside, on real processes, in 6 runs of 6 over three triggers. `5f514d1` has it too.

## How it showed
A radio of `d2` visited a crew of `d1` and went home while that crew's relay was off. `d1` forgot the visitor's card, and evacuated itself. When the relay came back, the roll call gained the visitor under `left`, for good.
A restored `ic`, or lost disks at `d1` and the team, did the same.

## Cause
It is a relative of [412](412-old-visit-listed-as-left.md). With no card to compare, the issuer takes the old one for an arrival, and lists the device (`follow_in_roll_calls` in `sync/listed.rs`). The true card follows, but the list only grows.

## Fix
When a unit has no card of a radio of another division, and hears that it came over 20 s ago or at no known time, it lists that radio only 30 s later (`sync/listed/visitors.rs`). The radio is `pending` meanwhile, as the roster has it.
If a later card comes first, the stay is weighed by its times, like any that the issuer has missed. Where those can't tell, the name is under `maybe_left`. A radio that is retired meanwhile is listed at once.

## What is left
An issuer that is cut off from every later card for those 30 s still lists the visitor. It can't tell that history from one in which a silent radio has really come, and a missing target is worse than a name too many.

## What failed
Taking the radio's presence for proof. The emptied division had the visitor as present, though it was at home, and listed it at the next tick.

## Cost
By count, one small entry in memory for 30 s for each such card.

## Test
In `roll_calls::visitors`, `an_old_card_of_a_forgotten_visitor_makes_no_leaver` and `an_old_card_of_a_visitor_who_had_gone_home_makes_no_target` failed without the fix.
`a_silent_visitor_who_is_heard_of_late_stays_on_the_roll_call_when_it_is_replaced_elsewhere` failed on its first version. `open_an_old_card_makes_no_leaver_though_the_issuer_is_cut_off` shows what is left.
