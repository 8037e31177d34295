Status: fixed

# 2094: MAYDAY did nothing while a question was open

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
The button was on show under the question's backdrop.

## Cause
A modal dialog makes all else inert. `ask` also ignored a new question while a write was out.

## Fix
While another question is open, the button is drawn inside it, fixed at its usual place, and the question leaves that place free. The mayday's question takes the other's place. If that one's write is out, it stays beneath, so that its loss is still told.

A question also hid an evacuation that came while it was open. The newest grave item since it opened is now drawn inside it too, fixed at the top of the screen.

## What failed, or was set aside
Dialogs that are not modal would need their own focus trap, Escape and Back.

## Cost
A draft that was not sent is lost when MAYDAY is pressed.

## Test
In `crates/console/tests/cards.test.js`: "MAYDAY works where it always is while another question is open"; "MAYDAY does not wait for another question's write, whose loss is still told". Each failed on the released build.
"an evacuation that comes while a question is open is named over it" failed before its own fix.
