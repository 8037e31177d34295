Status: fixed

# 2628: An old chain's evacuation of an area binds a crew long after its move

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2621030. [This scenario](2628-2621030.toml) is what is left of it after shrinking.

## How it showed
A cut-off crew was moved, and `ic` evacuated an area of its old team before the crew had saved that. Over 70 s later, as their last fixes aged, the crew's radios took the order. Seeds 2381455 and 2381548 of [1583](1583-six-more-wrong-seeds.md) look alike. In 2381455 the moved crew and its new team still listed the order at the check, though its roll call had long been whole.

## Cause
There were two. One order was issued 0.24 s after the crew had saved its move, while `ic` was cut off from it. Ages can't tell that from before, so the order rightly followed, as [the manual says](../../docs/tree.md). The checker allowed it only for an order from before the saving.

The orders also followed a radio that joined the crew 4 s after the saving, which is [2500](2500-evacuation-follows-a-later-joiner.md).

## Fix
The checker lets an evacuation follow if it was issued within 20 s of the saving, its issuer need not have heard of that, and its first roll call awaits the unit. With that and the fix of 2500, the scenario is right with its own seed.

With seed 2621042, a radio that began in another crew still took the old chain's order 86 s after its issue. That ended, untraced, once an order followed only the radios that a [departure](../departures.md) names.
A radio that was outside the area when its crew left now goes on judging the order, by design.

## Test
`an_old_chains_evacuation_of_an_area_does_not_bind_a_crew_long_after_its_move` runs 64 seeds of the scenario, and failed before departures.
