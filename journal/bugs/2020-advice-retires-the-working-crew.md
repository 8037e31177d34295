Status: fixed

# 2020: A doubt's advice retired the crew on the line

## Found by
A model testing from outside, on real processes: the outside case `week/advice_to_retire_again_takes_the_working_crew`.

## How it showed
Birch left with its radios off, and a crew of that name returned. `status` said to retire Birch again as gone. That retired the working crew, which got no more evacuations.

## Cause
A name meant its serving bearer, whatever the verb. Only a retirement, and the report of a theft, can mean a retired one as well.

## Fix
Those two go by `find_sole_unit` (`client/names/retired.rs`), which takes the bearers that serve or may still be on the ground. With two it refuses, and gives each one's code.
An evacuation of the name goes to both, with one roll call, as it does for two serving namesakes. The doubts name the unit to retire in a way that is accepted, and the day's roster retires by code.

## What failed
To refuse every verb was weighed. But a refused evacuation costs more than one that reaches too many, and a retired unit can't be moved, dialled or enrolled in, so those verbs have one meaning.

The shared roll call at first named the retired radios, but was whole without their relay. It now waits for the crews of every twin, which it had not done for two serving namesakes either.

## Cost
A script that retires a returned unit by name gets a conflict until the earlier one has confirmed, or is retired as gone.

## Test
The tests of `units::namesakes` failed without the fix. The case is right.
