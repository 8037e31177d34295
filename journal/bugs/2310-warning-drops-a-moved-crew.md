Status: fixed

# 2310: A warning counted as delivered once a pending radio's crew was moved on paper

## Found by
A model that tested real processes from outside.

## How it showed
A warning went to a team while one radio was off. `ic` moved that radio's crew to another division. No one was `pending` then, and `say --wait` exited 0.

## Cause
The mistake of [2004](2004-paper-move-drops-an-unheard-radio.md), for messages: one was for whoever is in its unit now.

## Fix
A message follows each crew that was in its unit, and awaits that crew's radios. Its receipts already name those crews. The team adds a crew that leaves before it has answered, unless the message is proved to be later.
A node that gets receipts of a message that it lacks now compares with its neighbour, which brings the message down the new chain.

## What failed
Nothing.

## Cost
Until the message is closed, a radio that joins the moved crew gets it too.

## Test
`roll_calls::on_the_ground::a_warning_follows_a_radio_that_was_off_as_its_crew_was_moved` failed without the fix.
