Status: fixed

# 3009: A salvage dropped a radio's unsent message and its `unable`

## Found by
A model that tested real processes at `431e3c65`. The first fix of [2741](2741-move-erases-a-radios-record.md) caused it.

## How it showed
A radio with 170 notices was out of range. It saved a warning, and answered an evacuation with `unable`. Its disk filled, and its store was damaged.
Once it was back, `ic` got neither, and the roll call was whole with no one unable. The same store kept every row with 250 KiB of reserve, and lost these with 300, 400 and 512.

## Cause
A radio that had no room for a copy of its vital rows kept only its critical events, as its neighbours could refill the rest. But they had never had its own messages and answers.

## Fix
A salvage no longer chooses rows by the room that it has. [The node reads the damaged store where it lies](../salvage-in-place.md).

## Test
`little_room::a_radio_keeps_its_record_and_its_unsent_message_and_answer_and_takes_maydays_with_any_amount_of_room` in `failing_disks` fails without the fix.
