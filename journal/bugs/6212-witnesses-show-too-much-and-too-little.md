Status: fixed

# 6212: After a division is retired, the others show too much and too little

## Found by
A model that tested the fix of [6206](6206-ic-alone-holds-those-who-have-left.md) on real processes. That fix brought both faults.

## How it shows

| steps | result | cause, by reading |
| --- | --- | --- |
| A crew is moved to another division, which is then retired | Its old division and team stop listing its readings | `has_only_witnessed` asks whether the unit is above the crew now, and not whether it ever was, or whether it is a witness at all |
| With no deputy, a radio answers an order of `ic`, and its division is retired | Another division's record gains that radio's receipts and answers | `receive_answer` and `merge_receipts` write to the record without `note_of` |

## Fix
A unit that has ever been above the crew hides nothing. Receipts and answers that a unit holds only as a witness stay out of its record.

## Test
In `units::last_holder`: `a_division_keeps_listing_the_readings_of_a_crew_whose_new_division_has_gone_home` and `a_witness_notes_nothing_of_them_in_its_record`.
