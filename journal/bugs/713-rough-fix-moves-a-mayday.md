Status: fixed

# 713: A cell tower's fix moves a mayday, and an exercise counts as real

## Found by
A model testing from outside.

## How it showed
A caller's phone fell back to a tower, and said `ce="5000"`. Command drew the mayday 4 km away with an age of a second. Events with `opex="e-..."` were saved as any others.

## Cause
The gateway read neither attribute.

## Fix
A measured point that may be over 250 m off is *rough*. That bound is a judgment, and was not measured on handsets. A row of nines is the unknown, and a point that a hand has placed is never rough.

- A rough report is no fix. The handset is told to place itself, and command keeps the last good point with its true age.
- A rough alert, CASEVAC or marker says in its text how far off it may be. An alert's point then goes in the text too, unless its handset has given no fix. That caller would otherwise be on no map.

An event of an exercise or a simulation is refused in chat, unless it is an emergency or its cancel. Such an emergency is raised, as a handset in real trouble may have been left in that mode. Its text starts with `EXERCISE`, it moves no one, and it has a uid of its own, so that its cancel clears no real call.

## What failed
Saving a rough fix with its error was ruled out on paper. A position has no field for one, and a reading would be in no incident's catalogue, so every map would draw the point as exact.

## Cost
A handset that only ever has rough fixes, and is never placed by hand, has no position at command until it calls. It is told so. A rough alert has 25 B more text, counted.

## Test
`test_a_rough_fix_moves_no_mayday_and_a_rough_alert_says_so`, `test_a_caller_with_only_a_rough_fix_is_on_the_map_and_marked` and `test_an_exercise_is_marked_and_neither_moves_nor_cancels_a_real_call`, in `interop/test_tak_points.py`. All fail on `ab17874`.
