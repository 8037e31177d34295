Status: open

# 3584: When a leader's last read times out, `--wait safe` ends with "no one else"

## Found by
A model, in [the outside check of safety](../outside-check-safety.md), on real processes of `79721b0f`.

## Steps
1. Start `up --shape 1x1x2x3 --deputy --nets crew,strike`. A leader of `d1` evacuates it. One person is `unable`, and the rest are safe or accounted for.
2. On the leader's radio, run `orders ID --wait safe --timeout 15`.

At 4.9 s it printed "4 safe, 1 accounted for, and 1 NOT SAFE yet." At 24.6 s it printed "1 safe, 0 accounted for, and no one else.", and its last report did not name the person who was unable.
It exited with 3, and the lines below said `PARTIAL` and that it counted only this radio. No link was cut, but the machine was overloaded. It showed in 1 of 2 runs.

## Cause
A read that the relay does not answer in 19 s gives the radio's own roll call, and the command reports only its last read. Why the relay's reply was late is not traced.

## Fix
None yet. Keep the last whole roll call in the report, with its age, and never say "no one else" of a partial one.

## Test
None.
