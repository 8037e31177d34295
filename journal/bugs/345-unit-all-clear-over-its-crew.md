Status: fixed

# 345: A unit's gateway says that no order stands while one of its crews is under evacuation

## Found by
A model testing from outside, on real processes. It repeated, and its control passed.

## How it showed
`ic` evacuated a strike team and then one of its crews, and cancelled the first order. The team's gateway said `No order stands.`

## Cause
A unit's gateway follows only the orders to that unit and those above it, but spoke of all orders.

## Fix
On a unit, a chat that lists no standing order says that none stands for all of that unit, and that orders to its parts are not shown.

## What failed
Saying so only while such an order stands was rejected, as one that is issued later gets no chat to take the all-clear back.

## Cost
None was found.

## Test
`test_a_unit_gives_no_all_clear_for_its_parts` in `interop/test_tak_all_clear.py` failed before the fix.
