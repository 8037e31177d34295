Status: fixed

# 1222: A crew that is moved in and out again drops out of a roll call

## Found by
The swarm on a changing tree, at `fb8f5ff4`: seed 7162.

## How it showed
A division's evacuation had a crew's radios as `pending`, and 100 ms later named them nowhere.

## Cause
The division heard only of the second move, by which it was a former parent that still bound the crew. It listed leavers only for units that were under it on paper, before or after a change.

## Fix
It lists them for any unit that its evacuations bind. They are under `maybe_left`, as it has never had their cards.

## Test
`units::overtaking::a_crew_that_is_moved_in_and_out_before_it_is_heard_stays_on_the_roll_call`.
