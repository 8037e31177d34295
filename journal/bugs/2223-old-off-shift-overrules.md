Status: fixed

# 2223: An `off shift` that had waited in the gateway overruled a later `duty on`

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
Command saw someone on the line as off shift.

## Cause
Answers from the gateway's disk were checked against the node's. Shifts were not.

## Fix
An `off shift` from the disk is refused aloud. An `on shift` is saved, as that is the safe side.

## Cost
The holder must say it again.

## Test
`test_tak_waiting_words` failed on the released build.
