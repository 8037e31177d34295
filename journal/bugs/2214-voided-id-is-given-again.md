Status: fixed

# 2214: A new radio inherited a voided radio's receipts

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
A radio that had never run had confirmed an evacuation.

## Cause
A revocation freed the id, and the receipts stayed.

## Fix
A post gives out no id that its record has as voided, or that has a card or a receipt.

## Cost
A voided radio uses up one of its crew's ids.

## Test
`the_id_of_a_voided_radio_is_not_given_out_again` failed without the fix.
