Status: partly fixed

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
`uplink/callers.rs` keeps on disk who made each alert, and corrects it when the connection names itself. If that ends with no name, the caller may be any handset but those that were
connected when it called.

Still open: a handset that first connects after a nameless caller has gone is taken for it, and moves its mayday. The reverse is a lead from reading the code: a nameless caller whose own
older connection was still open counts as another handset, unless its alert has the form of uid that ATAK gives it.

## What failed
Two histories look the same: a nameless caller that returns with a name, and a nameless caller that is followed by a newcomer. Call signs don't tell them apart, as an alert's is free text.
Barring every handset would freeze a lone one for as long as its mayday is open.

## Cost
None was found beyond what is open.

## Test
`test_a_caller_that_names_itself_late_is_known_on_any_later_connection`, and for what is open
`test_open_a_newcomer_is_not_taken_for_a_nameless_caller_that_has_left`, in `interop/test_tak_places.py`.
