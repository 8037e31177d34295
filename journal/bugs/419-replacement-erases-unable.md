Status: fixed

# Replacing a radio that had moved on erased its name and its `unable`

## Found by
A model that tested the fixes from outside, on real processes.

## How it showed
A radio confirmed an evacuation, answered `unable`, joined another crew and was replaced. The roll call lost the name, and read as complete. That of an order to the device alone had no target.

## Cause
A replaced radio's receipt no longer counts, and the fix of 416 left its successor out too.

## Fix
Where the order is not for the new radio, the earlier radios' receipt and last answer stand for the call sign. A new radio that the order binds still confirms and answers afresh.

## What failed
Nothing else was tried.

## Cost
No traffic or format changes.

## Test
`last_word_roll_calls::a_call_sign_keeps_its_receipt_and_its_answer_when_its_radio_is_replaced_elsewhere`.
