Status: fixed

# 2764: A handset's answer was told that a standing evacuation no longer stands

## Found by
A model testing `b305e18f` from outside, on real processes.

## How it showed
A radio lost its disk and moved to another division. Its holder answered UNABLE to the former division's evacuation, and the chat said that the order no longer stands (4 of 4).

## Cause
The gateway files an order that it can no longer follow as ended, with a mark. The refusal of an answer ignored that mark.

## Fix
It says that the order may still stand, and to answer by voice.

## Test
`test_an_order_that_a_moved_radio_loses_with_its_disk_is_not_said_to_have_ended` in `interop/test_tak_former_units.py`.
