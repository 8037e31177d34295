Status: fixed

# 1746: The checker faults a retirement for a move that its post can't have heard of

## Found by
Swarm seed 1741782, at `9f440dfe`.

## How it showed
A radio left its crew while `ic2` was paused. As it woke, `ic2` moved that crew into a division and retired the division, with the radio in its list.

## Cause
The checker. It asked whether the radio had ever been in the division, and it had not, as it left before the crew moved.

## Fix
A retirement may list a device if any crew that the post may still have it in is in the unit at the call.

## Test
The checker's `a_retirement_may_take_a_device_with_its_former_crew_only_until_the_post_must_know_that_it_has_left`. To take it with another crew, or after 60 s, is still wrong.
