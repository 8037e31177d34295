Status: fixed

# 1228: A radio applies an order ahead of an earlier one that still binds it

## Found by
The swarm on a changing tree, at `fb8f5ff4`: seed 7105.

## How it showed
A radio joined a crew of another team, as it thought, and applied a notice. Three seconds later it showed an earlier evacuation of its first team as a repeat.

## Cause
Its new crew had been moved under its first team, and it had yet to hear of that.

## Fix
Until a radio has compared orders in its new team, it can't prove that it has left the units above its old crew. An order that passes over one of theirs enters at once, but as a repeat.

## What failed
To make the order wait for the comparison was weighed, and would delay evacuations. To excuse it in the checker was weighed too.

## Test
`units::overtaking::a_radio_that_joins_a_crew_of_whose_move_it_has_not_heard_applies_nothing_out_of_order`.
