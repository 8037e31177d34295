Status: fixed

# 2114: The field check blames a true roster if it is unsure of a device's crew

## Found by
A run of the field check. `9a78ce21` worked round it with a pause of 4 s between storms.

## How it showed
A device moved just after a settled read, and the true roster and summaries failed.

## Cause
`parents()` rightly gives each crew that a device may have had between two reads of its status. The rules on rosters and summaries took that set for one crew. `parents()` also missed a device that went and came back between two reads.

## Fix
A roster must have all who are surely in the unit, and only those who may be, each in a crew that it may be in. A summary lies between those two counts. Where the crews are sure, which is nearly always, both rules are as exact as before.
`parents()` also counts each move and reassignment that was asked for since the last status. That part has no test of its own.

## Test
`test_a_move_just_after_a_settled_read_blames_no_true_reply` in `audit/tests/test_field.py`, which fails without the fix.
