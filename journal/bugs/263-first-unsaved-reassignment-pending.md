Status: fixed

# 263: The first of two unsaved reassignments stayed `pending` after a restart

## Found by
A model testing from outside.

## How it showed
A radio with a full disk obeyed two reassignments, and the second ended. After a restart it asked its holder about the first one's crew, and was `pending` in that roll call for good.

## Cause
The first had no receipt, so the radio weighed it as new. A radio is not sent an order that has ended, so it had nothing to weigh it against.

## Fix
Its neighbours know that it has shown the first. If the order that decided its crew is gone, it takes the first as weighed already, and goes by the card's version, as an emptied radio does.

## What failed
Doing so for every order that was shown unsaved was rejected on paper. One that was still in doubt would lose its question, though its rival is there to weigh it against.

## Cost
If the first was still in doubt, and its rival has ended, the restart ends that question, and the roll call says `left`.

## Test
`reassignments::unsaved::the_first_of_two_unsaved_reassignments_is_settled_after_a_restart` failed without the fix.
