Status: fixed

# 343: Markers that waited for the node are dropped, with no word if the handset has reconnected

## Found by
A model testing from outside, on real processes. It repeated, and its control passed.

## How it showed
With the node down, a handset placed 25 markers at 17 a minute, and reconnected. The last five never reached command, and no chat said so.

## Cause
The limit of 20 a minute went by when markers were saved, so a backlog tripped it. Refusals were said only on the connection that the write had come by.

## Fix
The limit goes by when they were heard. A refusal of anything that has waited is owed to the handset like any other outcome, which also covers an emergency's ninth wording and a full queue.

## What failed
Nothing.

## Cost
After an outage, up to 256 markers that came slowly can go to the node at once.

## Test
Both tests in `interop/test_tak_markers.py` failed before the fix.
