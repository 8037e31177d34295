Status: fixed

# 2015: An evacuation from a cut-off issuer missed a unit whose move was under way

## Found by
Reading, during the fix of [2004](2004-paper-move-drops-an-unheard-radio.md).

## How it showed
A division was cut off, and `ic` moved one of its teams. The division evacuated before the team had saved the move. The team saved it without the order. After the heal its radios never got the order, and were named as `left`. The same happened if a restart had lost the age of the order or of the move.
A model that tested from outside showed that it needs no cut: 7 of 25 evacuations that were given as a crew saved its move were never shown.

## Cause
An issuer knew when a move was made, and not when it was saved. So it had an order follow only if that was proved to be from before the making.

## Fix
The burden of proof is turned round: an order follows unless it is proved to be from after the crew had left. Each unit notes by when each crew had left each unit (`replica/departures.rs`).
Those ages go with the move, and with the word that it is saved. A node that is told none takes the moment at which it hears.

## What failed
These were weighed, and not built.

| option | why not |
| --- | --- |
| Follow every pending radio | It evacuates a team that left hours before |
| One age for the word on a move | One late crew would bring the order to all. And a second move takes the place of the first, whose word ended the first chain |
| Let the radio refuse an order that is later than its move | It needs a rung for the refusal, and a radio that is off stays `pending` needlessly |

## Cost
One byte in each change to the tree and each word on one. Between units, a move has about 6 B more for each crew and each unit that it has left in the last day.
The times are in memory alone. If the nodes on the way have restarted, an evacuation that a cut-off issuer gave after a unit had left follows that unit.

## Test
In `roll_calls::on_the_ground`, `an_evacuation_follows_a_unit_that_was_moved_just_before_its_cut_off_issuer_gave_it` failed without the fix. The next two have an order of unknown age, and the other side.
