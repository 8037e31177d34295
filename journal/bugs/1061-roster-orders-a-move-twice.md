Status: fixed

# 1061: A roster that was applied twice could order one move twice

## Found by
Repeated runs of `season.rs` on a loaded machine. It failed in two of the first seven.

## How it showed
The second `enrol --roster --apply`, straight after the first, still had a change to make.

## Cause
This was reasoned from the code, as the test did not print the change. The verb took a move to be under way only while the device was `pending`. It reads the roster before the roll call,
and a receipt also travels faster than a move. So a device could be `applied` and still listed in its old crew, which is also how one looks that has moved back by itself.

## Fix
A post's roll call names under `moving` those who have confirmed a move that its roster lacks. It tells them from those who have moved back by the card's version. The verb takes them as under way, and reads the roster again afterwards.

## Cost
A second read of the roster in each run.

## What failed
At first an order to one device counted as under way for its first 60 s. That left the same window for an older order, or one that was not among the 200 newest.
To read the roster again after a pause was weighed, and not built. No short pause is long enough on a poor link.

## Test
`after_each_change_to_the_tree_an_evacuation_is_confirmed_by_exactly_the_right_names`, which is unchanged. It meets the race only by chance.
`reassignments::unsaved::a_mover_is_always_pending_or_moving_until_the_roster_has_its_new_crew` meets it for certain, on the node's side.
