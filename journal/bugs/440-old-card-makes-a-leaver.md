Status: open

# 440: A visitor who had gone home long before an order is named `left`

## Found by
A model testing from outside, on real processes, in 6 runs of 6 over three triggers. `5f514d1` has it too.

## How it showed
A radio of `d2` visited a crew of `d1` and went home while that crew's relay was off. `d1` forgot the visitor's card, and evacuated itself. When the relay came back, the roll call gained the visitor under `left`, for good.
A restored `ic`, or lost disks at `d1` and the team, did the same.

## Cause
It is a relative of [412](412-old-visit-listed-as-left.md). With no card to compare, the issuer takes the old one for an arrival, and lists the device (`follow_in_roll_calls` in `sync/listed.rs`). The true card follows, but the list only grows.

## Fix
None yet.

## What failed
Nothing was built. On paper we tried listing a past visitor only once it is present. A radio that really came, and left before it was heard, would then be in no list, and a missing target is worse than a name too many.
A fix would have to weigh that stay when it ends, and name the device under `maybe_left` where the times can't tell.

## Cost
None, as nothing has changed.

## Test
`roll_calls::open_an_old_card_of_a_forgotten_visitor_makes_no_leaver` is expected to fail.
