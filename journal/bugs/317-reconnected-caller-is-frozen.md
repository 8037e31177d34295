Status: fixed

# 317: A caller who reconnects is stuck at the old position

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A lone handset's alert had no `link` and came before its first report, which is not ATAK's form. After it reconnected, its positions were refused and the mayday stayed 44 km off.
`5f514d1` is right, so it came with the fix of 303.

## Cause
The caller was filed under a name guessed from its alert, and only that connection knew better.

## Fix
One rule now covers 315, 317 and 320: the position is the caller's while a call is open, and otherwise it changes hands only with a new fix.
`uplink/callers.rs` keeps on disk who made each alert, and corrects it when the connection names itself. If that ends with no name, no handset has the position until one sends
the same alert, or the mayday ends. Those that were connected when it called can't take it over even so. The others are told to send their emergency again if it is theirs.

## What failed
The first fix took any newcomer for a nameless caller that had left, and let it move the mayday. Two histories look the same: a nameless caller that returns with a name, and a nameless caller that is followed
by a newcomer. Call signs don't tell them apart, as an alert's is free text. So the gateway takes the safe answer, which is the caller's last known point with its true age.

## Cost
A nameless caller that reconnects is not followed until it sends its alert again, unless that has the form of uid that ATAK gives it. If its own older connection was still open when it called, it counts as a second caller.

## Test
`test_a_newcomer_is_not_taken_for_a_nameless_caller_that_has_left` in `interop/test_tak_places.py` was expected to fail until this fix.
`test_a_caller_that_names_itself_late_is_known_on_any_later_connection` wanted the opposite of the same history. Its caller now sends the alert again first.
