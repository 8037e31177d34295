Status: fixed

# 3244: The checker allows a newcomer to take an order, and faults its receipt

## Found by
Swarm seed 110001321, at `431e3c65`.

## How it showed
A new radio joined a moved crew, did not yet know that the move was saved, and took an evacuation of the crew's old team. The roll call "wrongly had" it as applied.

## Cause
The checker. `may_take` allows that entry, but a roll call could name only a device that the order had seemed to bind.

## Fix
A roll call may name a device as applied if its inbox has the order from a time at which it could take it.

## Test
The checker's `a_newcomer_that_may_take_an_order_of_its_crews_old_team_may_be_named_only_as_applied`. It is still wrong to await that radio, or to name it if it took the order too late or never.
