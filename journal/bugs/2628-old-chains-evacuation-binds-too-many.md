Status: open

# 2628: An old chain's evacuation of an area binds a crew long after its move

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2621030. [This scenario](2628-2621030.toml) is what is left of it after shrinking.

## How it showed
A cut-off crew was moved, and `ic` evacuated an area of its old team before the crew had saved that. Over 70 s later, as their last fixes aged, the crew's radios took the order. Seeds 2381455 and 2381548 of [1583](1583-six-more-wrong-seeds.md) look alike. In 2381455 the moved crew and its new team still listed the order at the check, though its roll call had long been whole.

## Cause
Not traced in the node. An evacuation follows each radio that lacked it when its crew saved a move, and a radio that is outside the area probably counts as lacking it. The checker allows that only for a radio that has moved, so it may be the one at fault. The error is on the safe side.

## Fix
None has been tried.

## Test
`open_2628_an_old_chains_evacuation_of_an_area_does_not_bind_a_crew_long_after_its_move`, which is expected to fail.
