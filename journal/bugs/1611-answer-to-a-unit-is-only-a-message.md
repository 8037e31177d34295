Status: fixed

# 1611: An answer that a handset sent to a unit was only a message

## Found by
Two older cases on real processes, each in four runs of four.

## How it showed
A handset sent `UNABLE 6654` to its contact `ic`, and was told `DELIVERED to ic`. The roll call had no answer from it.

## Cause
Messages made each unit a contact. Only a chat with the gateway's own contact was read as an answer, though the order says that it is from `ic`.

## Fix
A chat to a unit that answers a standing order is saved as the answer, and is passed on as a message too. All Chat Rooms still answers nothing.

## Test
`test_an_answer_that_is_sent_to_a_unit_counts_in_the_roll_call` in `interop/test_tak_chat.py`.
