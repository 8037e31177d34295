Status: fixed, as a doubt

# 440: A visitor who had gone home long before an order is named `left`

## Found by
A model testing from outside, on real processes, in 6 runs of 6 over three triggers. `5f514d1` has it too.

## How it showed
A radio of `d2` visited a crew of `d1` and went home while that crew's relay was off. `d1` forgot the visitor's card, and evacuated itself. When the relay came back, the roll call gained the visitor under `left`, for good.
A restored `ic`, or lost disks at `d1` and the team, did the same.

## Cause
It is a relative of [412](412-old-visit-listed-as-left.md). With no card to compare, the issuer takes the old one for an arrival, and lists the device (`follow_in_roll_calls` in `sync/listed.rs`). The true card follows, but the list only grows.

## Fix
`left` needs proof. An issuer lists a visitor that it hears of after the issue only if its move is dated, and no more than 20 s before the issue. Any other goes on a [second list](../roll-calls.md).
It is pending while its card has it in the target. Once it has gone, every node names it under `maybe_left`, unless its stay is proved to have overlapped the order. A cancellation follows it, and no name is dropped.

## What failed
A unit that had no card of a visitor, and heard that it had come long ago or at no known time, listed it only 30 s later. If a later card came first, the stay was weighed by its times.
That passed both cases, except where the issuer was cut off. But in 3 of about 2,500 swarm seeds (1100647, 1100750 and 1101270), a visitor who had been `pending` then vanished from the roll call.
Listing it unless it was proved to have gone before the issue did not mend those three, and we did not trace why. A missing target is worse than a name too many.

Taking the radio's presence for proof failed sooner. The emptied division had the visitor as present, though it was at home.

## Cost
None by count, as the name is on one list in place of another.

## Test
In `roll_calls::visitors`, `an_old_card_of_a_forgotten_visitor_makes_no_leaver` and `an_old_card_of_a_visitor_who_had_gone_home_makes_no_target` fail with the planted bug `take-an-old-card-for-a-visit`.
`a_silent_visitor_who_is_heard_of_late_stays_on_the_roll_call_when_it_is_replaced_elsewhere` and those three seeds, in `scenarios/once-failed/`, guard against a fix that drops names. That test had required `left`, and now requires `maybe_left`: to the issuer its history is this bug's.
