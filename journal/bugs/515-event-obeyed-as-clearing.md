Status: fixed

# 515: An event's text is obeyed as a clearing

## Found by
A model testing from outside, on real processes. `5f514d1` is right.

## How it showed
A critical event of the kind `clear` with the text "Mayday ID is cleared. Is that right?" closed the device's mayday for good.

## Cause
A device's own clearing is saved with an event of that kind and text, and every node takes that event for the clearing. The API took the same from any client.

## Fix
The device takes such an event only if it surely clears nothing: it names this start and no open mayday, a mayday that is cleared already, or another radio's open one.
Any other start may be the radio's own, on a disk that it has lost.

## What failed
Refusing only what names an open mayday of its own missed a radio that had lost its disk, and had yet to get that mayday back.
A new kind for real clearings was ruled out on paper, as the events on old disks must still clear.

## Cost
One kind of critical event is refused, with the call to use instead. That includes a team-mate's harmless one, if the mayday that it names has yet to reach it.

## Test
`a_device_s_report_that_it_has_cleared_a_mayday_clears_it_wherever_that_goes` and `a_client_s_event_clears_no_mayday_that_its_radio_has_yet_to_get_back`.
