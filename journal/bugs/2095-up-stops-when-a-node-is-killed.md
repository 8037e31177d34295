Status: fixed

# 2095: `up` stopped every node when one was killed

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
Killing `ic` under `up --deputy` stopped the deputy too.

## Cause
`up` shares its rig with `drill`, for which a node that stops unasked is a failure.

## Fix
That error has a type, `Stopped`. Once the incident is up, `up` prints it and goes on. It still ends a drill, and the start of `up`.

## Cost
None.

## Test
In `crates/console/tests/takeover.test.js`: "when ic is killed, the deputy's page cancels its order, evacuates everyone and clears a mayday". It failed on the released build. Its links lose 30% of packets.
