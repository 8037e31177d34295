Status: fixed

# 1224: A new unit makes pictures stale if its addition has no age

## Found by
The swarm on a changing tree, at `fb8f5ff4`: seeds 5021, 5099 and 5277, which were late.

## How it showed
A division that had been current for minutes turned `stale` as a team was added, until it heard that team's crews.

## Cause
Only its age showed an addition to be new. It has none if its post has restarted, or if it comes from the new relay's key.

## Fix
One with no age is also new to a node that has heard every unit in its view, as none of them knew of it.

## Test
`units::overtaking::a_unit_whose_post_restarts_as_it_adds_it_makes_no_one_stale`.
