Status: fixed

# 1091: An event of a radio in an added crew goes by its code for good

## Found by
Swarm seed 42, with a deputy and additions.

## How it showed
A radio of a new division raised a mayday a second after its start. At the check, a crew of another division listed that event under the radio's code.

## Cause
A node asked for a missing name only from the neighbour that brought the record, and no comparison covers the enrolment of a stranger. The caller never moved, so
a team-mate who walked out must have carried the mayday, before it had the name itself.

## Fix
For a radio of an added crew, a node goes on asking its upstream, which does the same if it lacks the name (`sync/amend.rs`). At first a restart ended the asking, which seed 12109 showed. A start now asks for each such radio whose events are on its disk.

## Test
`scenarios/once-failed/tree-42.toml` and `tree-12109.toml` failed before the fixes. Each rests on one draw of the losses.
