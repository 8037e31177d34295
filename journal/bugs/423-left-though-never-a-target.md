Status: fixed

# 423: A roll call listed as `left` a call sign that was never a target

## Found by
The swarm, in 1,500 fresh seeds at `b2ef426`. It has not been shown on real processes.

## How it showed
In seed 401325 a radio left a crew for one whose relay was paused, and was replaced. A notice to the first crew, given 86 s after the replacement, named the call sign under `left` at every node.

## Cause
The relay passed the old radio's card on when it resumed, with no useful age. An issuer lists each stay that is new to it unless that surely ended before the issue, and the new radio inherits the listing.

## Fix
No stay outlasts its radio's place on the roster. A node notes when it hears of each retirement, and takes that radio's stays to have ended by then.

A restart loses that time. So a unit also saves, for each retirement, the id of its newest command when it heard of it, and no later command lists that radio's undated stays.
It saves none until it has heard every unit since its start, as it may yet get back older commands. With no such note, the call sign goes under `maybe_left`.

## What failed
Ignoring a retired radio's cards was rejected on paper. The call sign would be missing from an order that was given before the replacement.

Saving the time of the retirement was rejected on paper too. After a restart a neighbour gives the order its true age, while the saved time lacks the span for which the node was off, so the two no longer compare.

## Cost
By count, one time in memory for each radio that is retired during a start, and on each unit a row of about 20 B for each retired radio.

## Test
`last_word_roll_calls::a_replaced_radio_s_stay_makes_no_leaver_for_an_order_given_since` failed before the fix. The scenario is in `scenarios/once-failed/`.
`a_replaced_radio_s_stay_makes_no_leaver_though_the_issuer_has_restarted` failed before the note was saved.
