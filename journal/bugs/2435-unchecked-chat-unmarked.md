Status: fixed

# 2435: A message from a handset whose certificate was in doubt had no mark

## Found by
A model that read the code, as a lead of the outside cases in `connectors`.

## How it showed
While the node was stale, and so might lack a revocation, the handset's emergencies and reports were marked and its messages were not.

## Cause
The mark was put on as an event was read, when a chat may still turn out to be an answer.

## Fix
A message gets the mark as it is saved, if its certificate is still in doubt then.

## Cost
Such a message has 26 B less room.

## Test
The new lines of `test_while_units_are_unheard_a_handset_answers_but_clears_nothing` in `test_tak_revocations` failed before.
