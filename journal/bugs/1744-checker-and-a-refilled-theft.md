Status: fixed

# 1744: The checker forbids an emptied node to undo a thief's clearing

## Found by
Swarm seed 1583403, at `9f440dfe`.

## How it showed
A thief and then `ic` had cleared a mayday. A team on an empty disk listed it 1.3 s after its start, dropped it at 1.4 s, listed it at 2.6 s, and dropped it for good at 4.1 s. Each list was stale.

## Cause
The checker. Those reads are what the team must show if it gets the thief's clearing from its crews, and then the theft and the true clearing from above. We took that order from the reads, and did not log the frames.
The checker assumed that a node which can have the true clearing has had the theft too.

## Fix
A node may list such a mayday again if it has lost its disk since the theft, and had not yet had a steady path to the post when it dropped it. It may do so once in a start.

## Test
The checker's `a_node_on_an_empty_disk_may_undo_a_thiefs_clearing_once_and_only_until_it_must_know_of_the_theft`. A second reopening, and one after 60 s with a path, are still wrong.
