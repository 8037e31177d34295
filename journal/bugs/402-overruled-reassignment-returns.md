Status: limit

# A replaced or emptied radio obeyed an overruled reassignment

## Found by
A model testing from outside, on real processes.

## How it showed
`ic` reassigned a radio twice behind a ridge, and its team's later order rightly won. A replacement or an empty disk then obeyed `ic`'s. A second replacement obeyed an order that the first's enrolment had overruled.
In K15 the old radio had moved back unheard.

## Cause
The loser had the higher version, and what had settled the contest was ages in one radio's memory. Each enrolment worked its numbers out afresh, and never looked at a card that came later.

## Fix
The winner is recorded where it replicates. The card names it, and the loser's receipts gain a rung, "overruled". An enrolment names the standing orders that are over, with those that the last enrolment named.
A new radio also reads its predecessors' cards, so a move of the holder's that `ic` had not heard of still ends an order.
An enrolment has room for 32 orders, so `ic` and the issuer also put the new radio on that rung wherever the last one was, which has no limit.

Such a radio starts where `ic`'s reply said, and asks its holder about the crew that the old one had gone to. It does not follow the old radio, which may be stolen.

## The limit
A replacement obeys a reassignment that the old radio's own move had overruled, if that move is known only behind a ridge. Take two histories, in both of which some team is cut off for longer than a minute.

1. `ic` reassigns a radio that is out of range. The radio never moves, and `ic` replaces it.
2. The same, but the radio had joined a crew of the cut-off team, and only that team heard it.

The move was written on the old radio and sent only into the cut-off part. No packet leaves that part, and the old radio is off. So every node that the new radio can reach has the same disk and gets the same packets in both.
The new radio therefore does the same in both. In the first, promises 4 and 5 make it obey within a minute. So it obeys in the second. Waiting would leave every such order undone for as long as any unit of the incident is cut off.

Nothing false is said meanwhile. The order is real and stands, the radio is in the crew that it names, and the roster and the roll call say so. A doubt at that point would be on every replacement during every outage, and would name no other crew.
Once the old radio's card has come, the new one sets `maybe_crew` to the crew that the old one had joined, and its holder decides.

## What failed
Raising the card's version above the loser's. An old disk would then also outrank a lost card with a later move, which trades a needless question for a wrong crew. A receipt can't do that.

Undoing the move once the old radio's card has come was rejected on paper. Let the holder have moved that radio behind a ridge, or a thief who had it by then. The cards and their times are the same,
and only the holder's move should overrule the order. So a card of a retired radio moves no one, and the holder is asked.

## Cost
One more receipt, and one fsync, for each order that loses. See also bug 401.

## Test
`last_word_radios` and `last_word_search`. The first has `it_asks_about_none_of_any_number_of_orders_that_have_lost`.

`it_obeys_an_order_that_a_move_behind_a_ridge_may_have_overruled_and_asks_once_it_hears_of_one` runs both histories of the limit. It requires the same crew, roster and roll call in both, and the question only in the second, after the heal.
