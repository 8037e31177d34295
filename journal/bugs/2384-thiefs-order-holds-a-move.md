Status: fixed

# 2384: A stolen relay's evacuation keeps a crew from saving its move

## Found by
Swarm seed 94000688, at `10142a9f`. We had taken it for a fault of the checker, which said only that the history ended before the check.

## How it showed
A crew was moved to another division, and did not save that until an order expired, an hour later. All that time, its old division's evacuations bound it.

## Cause
A crew holds back its word until each radio in touch has the old chain's evacuations. This crew had taken one from a relay that was then called stolen. A radio that joined later had heard of the theft, and so refused that order for good.

## Fix
The crew does not wait for an order whose signature no longer counts.

## Cost
A signature is checked at each tick, for each radio that a moving crew waits for.

## Test
`units::settling::a_stolen_relays_evacuation_does_not_keep_a_crew_from_saving_its_move` fails without the fix. The seed passes.
