Status: fixed

# 796: Restarts after a full disk forgot what reassignments had done

## Found by
The checker, in 400 small scenarios of full disks, restarts and reassignments to any crew. The release `ab17874` has both.

## How it showed
A radio on a full disk obeyed two reassignments, and restarted. The first one's roll call then had it as `left`, as if it had never obeyed.

Another got its lost move back from a neighbour, and was restarted 6 s later. It then gave its former crew again.

## Cause
The first order's outcome was never saved. The next start saw only that a later order held, and said that the first was overruled.

A card that came back from a neighbour was saved lazily, with others' records.

## Fix
A radio says that a reassignment moved it if it had shown the order, and its card has a stay in that crew which a later reassignment ended. If it left by a move of its own it can't tell which came first, and is still under `left`.

A radio saves its own card as soon as it gets it back.

## What failed
We first took the checker to be at fault in both. The node had what it needed: the word that the order was shown, and the stay, had both reached its neighbours.

## Cost
One more fsync when a radio gets its own card back. Nothing on the air.

## Test
`scenarios/once-failed/96.toml` and `184.toml` broke a promise without the fix. `reassignments::unsaved::the_first_of_two_unsaved_reassignments_is_settled_after_a_restart` required the wrong answer, `left`.
It now checks that the radio did move, and requires `applied`.
