Status: fixed

# 1231: After a change to the tree, a unit does not dial its only way up

## Found by
The swarm on a changing tree: seeds 5153 and 5334, which were late.

## How it showed
Orders were up to 40 s past their deadlines, and radios showed as absent, though a link led to them.

## Cause
In 5334 a team died just as another was added beside it. The new one stood by for it, but its crews had no other way to hear of that.
In 5153 a moved crew had heard its new parent once, and so never dialled its old one again.

## Fix
An added unit sends its addition to each unit that should dial it as a spare and has not. A moved unit dials its former parents whenever it hears neither its parent nor that parent's standby.

## What failed
The first fix did nothing in the simulator, which dropped all that the upper end of a link sent to a unit's address. A real node has every unit's address, and sends its summons there. The simulator now carries those.

## Test
`units::moves::an_added_team_is_found_by_the_crews_of_a_dead_one_that_it_stands_by_for` and `a_moved_crew_that_loses_its_new_ways_turns_back_to_the_old`.
