Status: fixed

# 314: A CASEVAC with an `emergency` detail loses its form

## Found by
A model testing from outside.

## How it showed
Command got a mayday with none of the form, and the sender's device moved to the casualty.

## Cause
An event that was an alert was read as nothing else, and its point as the sender's.

## Fix
It is both a mayday and a CASEVAC. The point of a casualty or a marker goes in the mayday's text.

## What failed
Putting the form in the mayday would hide it from programs that read `casevac` events.

## Cost
Two critical events for one.

## Test
`test_a_casevac_with_an_emergency_keeps_its_form_and_moves_no_device` in `interop/test_tak_calls.py`.
