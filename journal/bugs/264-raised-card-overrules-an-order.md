Status: fixed

# 264: An emptied radio's raised card overruled a later reassignment

## Found by
A model testing from outside.

## How it showed
An emptied radio was moved by its holder, and went out of range. `ic`, which had heard of that move, reassigned it. The radio never obeyed.

## Cause
A radio raises its crew's version to outrun a lost disk's, or to overrule a lost card that turns up. Both looked like a move of its own, which beats every reassignment whose issuer had not heard of it.

## Fix
A card lists the counts of moves that it had before each raise, until the next real move. Every node reads a reassignment with one of those counts as if it had the present one (`move_for`).
Overruling a card also keeps the reassignment that was last obeyed, so that no earlier one comes back.

## What failed
These were rejected on paper. Dropping the leap leaves the same fault where a lost card is overruled. Going by the start that an order names can't tell a raise from a second real move in that start.

## Cost
By count, a few bytes on a card for each raise, of which it keeps 16. A card with no raise has its old bytes, on the air and on disk.

## Test
In `two_disks::raised`, `an_emptied_radio_obeys_a_reassignment_whose_issuer_had_heard_of_its_last_move`, `so_does_its_replacement` and `a_radio_that_overrules_a_lost_card_obeys_what_was_ordered_since_its_real_move` failed without the fix.
The other two there hold that a real move still wins, and that no earlier order returns. The model check does not read the list.
