Status: fixed

# 2309: A retired radio that drove into an evacuated area out of contact got no order

## Found by
A model that tested real processes from outside.

## How it showed
A crew outside an area was retired, and saved that. One radio then drove in behind a ridge. Its inbox stayed empty, and it was `outside` on a whole roll call.

## Cause
A retired radio takes only the orders that list it. It is sent that word only while an order does not plainly bind it, so this one never had it. The roll call takes such a radio's word that it is outside for final, as most are then switched off.

## Fix
A retired radio also takes each order of which it has said that it is outside. It says that of no order that it would not take.

A retired or revoked radio counts as `outside` only while it is present. One that drives in unheard looks like one that has been switched off. So once it is silent, the roll call
names it under `released` with `was_outside`, and the command line says that it is no longer heard. Its retirement has ended the wait, so it is not among the targets.

## What failed
To make it `pending`, or to name it under `maybe_left`, would undo bug 2012: each crew that went home would end the all-clear of every standing order to an area.

## Cost
One field in a reply. A wait still exits 0 for such a roll call, as it does if a radio that was retired before the order drives in.

## Test
`audiences::fixes::a_retired_outsider_that_goes_in_unheard_is_shown_the_order` failed without the first part.
`a_retired_outsider_that_goes_in_unheard_is_not_counted_as_outside` was an expected failure before the second.
