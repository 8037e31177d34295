Status: partly fixed

# 515: An event's text is obeyed as a clearing

## Found by
A model testing from outside, on real processes. `5f514d1` is right.

## How it showed
A critical event of the kind `clear` with the text "Mayday ID is cleared. Is that right?" closed the device's mayday for good.

## Cause
A device's own clearing is saved with an event of that kind and text, and every node takes that event for the clearing. The API took the same from any client.

## Fix
The device refuses such an event if it names an open mayday of its own, or of a radio that it replaces. A radio that has lost its disk, and has yet to get
that mayday back, still takes it. `open_a_client_s_event_clears_no_mayday_that_its_radio_has_yet_to_get_back` is expected to fail.

## What failed
Refusing every start but those of others' open maydays also refused a team-mate's harmless event, if the mayday had yet to reach it.
A new kind for real clearings was ruled out on paper, as the events on old disks must still clear.

## Cost
One kind of critical event is refused, with the call to use instead.

## Test
`a_device_s_report_that_it_has_cleared_a_mayday_clears_it_wherever_that_goes`, which failed before the fix.
