Status: partly fixed

# 2309: A retired radio that drove into an evacuated area out of contact got no order

## Found by
A model that tested real processes from outside.

## How it showed
A crew outside an area was retired, and saved that. One radio then drove in behind a ridge. Its inbox stayed empty, and it was `outside` on a whole roll call.

## Cause
A retired radio takes only the orders that list it. It is sent that word only while an order does not plainly bind it, so this one never had it. The roll call takes such a radio's word that it is outside for final, as most are then switched off.

## Fix
A retired radio also takes each order of which it has said that it is outside. It says that of no order that it would not take.

## What failed
To make it `pending` once it is silent would undo bug 2012: one that drives in unheard looks like one that has been switched off.

## Cost
None. The roll call still has it as `outside` until its receipt comes.

## Test
`audiences::fixes::a_retired_outsider_that_goes_in_unheard_is_shown_the_order` failed without the fix.
`open_a_retired_outsider_that_goes_in_unheard_is_not_counted_as_outside` shows what is left.
