Status: fixed

# 601: A double tap on a dialog also pressed what was beneath it

## Found by
A model testing from outside, in the console.

## How it showed
A double tap on "Send mayday" or "Go back" turned Accepted into Unable. On a phone held sideways, a double tap on MAYDAY hit "Go back". On a unit, the second click changed the target.

## Cause
A dialog opens and closes at once, so the second tap met another page than the first.

## Fix
`taps.js` drops a tap that lands within 40 px and 0.7 s of one whose button has since gone or been covered. The time runs on while the taps do, and starts
again when a dialog closes late. Answers also count as moved when a dialog uncovers them (bug 612). "Send mayday" takes any tap: a false call is the safer mistake.

## What failed
These were ruled out on paper. Disabling each dialog for its first moments would turn away a quick, deliberate mayday. A timer would let a queued tap through
after a long frame, so the event's own time is used.

## Cost
A deliberate tap on the same spot within 0.7 s must be made again.

## Test
The first three tests of `crates/console/tests/taps.test.js`, which failed without the fix. They give each tap its time, and lay the dialog over the button in question.
