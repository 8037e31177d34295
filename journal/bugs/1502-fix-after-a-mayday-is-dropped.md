Status: fixed

# 1502: A handset's fix just after its mayday could be dropped as older

## Found by
Two tests of the gateway, which failed in one run on a busy machine.

## How it showed
The caller's mayday stayed at its old point until the handset sent another fix.

## Cause
The gateway dates a fix by asking for the node's uptime, and taking off the time since it heard the fix. A slow reply makes that date early. The node dates a mayday itself, and drops a position that is older than its last.

## Fix
The gateway remembers an uptime that the node had reached after the last mayday or fix, and dates no later fix before it. That costs one local call before `MAYDAY saved`.

## What failed
We weighed using the latest date that the reply allows, but a machine that sleeps during the call would then pass an old fix for new.
The first test delayed every reply, and passed without the fix, as the mayday's own delay made up for the other. So did the second, whose node was younger than the delay.

## Test
`test_a_fix_right_after_a_mayday_moves_its_caller`.
