Status: fixed

# 2091: The console could neither place a retired, silent radio nor end the wait for it

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
Its row had no position. The red button named the retired unit, or silently became "Evacuate everyone…".

## Cause
Positions came only from the roster, which a retired radio has left. A chosen device that the roster lacked fell back to the chosen unit.

## Fix
The roll call is read with `last_seen` while someone pending is off the roster. On a post, **Stop waiting** retires that radio's crew again as gone. If the chosen unit or device has left, the order buttons give way to a note and a button that chooses the wider unit. A roll call also called every `released` radio revoked, though a retired one is still heard, and now says "retired or revoked".

## Cost
One more press to evacuate everyone, if the chosen one has just left. **Stop waiting** is not offered for a crew whose name has been given again: the roll call has no code for it, and the name could retire the serving one.

## Test
In `crates/console/tests/moves.test.js`: "a retired crew's silent radio has its last position in the roll call, and the wait can be ended"; "when the chosen unit leaves, the red button neither names it nor widens by itself". Each failed on the released build.
