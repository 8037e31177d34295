Status: fixed

# 2426: UNABLE in All Chat Rooms was told only that it was delivered

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
The chat said Saved and DELIVERED, and `ic` went on counting the earlier ACCEPT.

## Cause
That room's chat was sent on before any look at its words. `off shift` in any unit's room had the same silence.

## Fix
The chat says `NOT AN ANSWER` or `SHIFT NOT CHANGED`, and where to send it. The words still go as a message.

## What failed, or was set aside
To count the answer there would change what the manual has always said.

## Cost
None.

## Test
`test_an_answer_or_a_shift_in_all_chat_rooms_is_refused_aloud` in `test_tak_waiting_words` failed before.
