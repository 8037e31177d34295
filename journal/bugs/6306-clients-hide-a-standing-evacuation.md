Status: fixed

# 6306: Two clients hid an evacuation that stood

## Found by
A model testing from outside, on real processes.

## How it showed
`inbox` said that an alert "has ended". A gateway that started while its radio was catching up held a confirmed evacuation back for 100 s.

## Cause
The verb took an order that the tallies lack for an ended one, and they never have an alert. The gateway waited for `ready` with all that was in the inbox at its first read, in case it was from an old disk.

## Fix
An alert is never called ended. The gateway also sends its orders once an evacuation has a known age, which only a neighbour can have given this start. One whose age no one knows still waits for `ready`.

## Test
`an_evacuation_that_waits_for_earlier_orders_is_not_said_to_have_ended`, and `interop/test_tak_catching_up.py`.
