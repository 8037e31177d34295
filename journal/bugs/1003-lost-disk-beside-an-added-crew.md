Status: open

# 1003: A radio with an empty disk can't find an added crew

## Found by
The swarm with a deputy, additions, moves and retirements, at seed 198.

## How it showed
A radio moved to a crew that had been added after its folder was made, and lost its disk before it had linked there. It was never heard again. It showed as absent, and stayed `pending`.

## Cause
The radio has neither that crew's key nor its address, and devices are never dialled. A crew that has had a session with it since the crew's own start does summon it.

## Fix
None. `enrol --replace` gives the radio a key that brings the crew's addition. It also recovers once it hears any crew that its folder knows.

## What failed
A second copy of the tree outside `data/` was weighed. It is lost with the same card, and would break the rule that a node writes only there.

## Test
`units::open_a_device_that_loses_its_disk_on_its_way_to_an_added_crew_finds_it`.
