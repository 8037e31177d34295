Status: partly fixed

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

**What can't be known.** `ic` reassigns a radio that is out of range, and then replaces it. In one history the old radio never moved, and the new one must obey within a minute. In the other it had moved itself
to a crew behind a ridge, which overruled the order. Every node that the new radio can reach is in the same state in both, so it obeys. Waiting for the ridge would leave the first history's order undone for as long as any unit is cut off.
Once the card comes, all nodes have it in the crew that it was ordered to, which is where its roll call says that it went, and it asks its holder about the other.

## What failed
Raising the card's version above the loser's. An old disk would then also outrank a lost card with a later move, which trades a needless question for a wrong crew. A receipt can't do that.

Undoing the move once the old radio's card has come was rejected on paper. Let the holder have moved that radio behind a ridge, or a thief who had it by then. The cards and their times are the same,
and only the holder's move should overrule the order. So a card of a retired radio moves no one, and the holder is asked.

## Cost
One more receipt, and one fsync, for each order that loses. See also bug 401.

## Test
`last_word_radios` and `last_word_search`. The first has `it_asks_about_none_of_any_number_of_orders_that_have_lost`.

`last_word_radios::open_it_obeys_no_order_that_a_move_behind_a_ridge_has_overruled` shows what is left.
