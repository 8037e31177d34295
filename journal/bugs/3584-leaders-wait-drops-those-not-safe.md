Status: fixed

# 3584: When a leader's last read times out, `--wait safe` ends with "no one else"

## Found by
A model, in [the outside check of safety](../outside-check-safety.md), on real processes of `79721b0f`.

## Steps
1. Start `up --shape 1x1x2x3 --deputy --nets crew,strike`. A leader of `d1` evacuates it. One person is `unable`, and the rest are safe or accounted for.
2. On the leader's radio, run `orders ID --wait safe --timeout 15`.

At 4.9 s it printed "4 safe, 1 accounted for, and 1 NOT SAFE yet." At 24.6 s it printed "1 safe, 0 accounted for, and no one else.", and its last report did not name the person who was unable.
It exited with 3, and the lines below said `PARTIAL` and that it counted only this radio. No link was cut, but the machine was overloaded. It showed in 1 of 2 runs.

## Cause
A read that the relay does not answer in 19 s gives the radio's own roll call, and the command reported only its last read. Why the relay's reply was late on that overloaded machine is not traced.

## Fix
A wait keeps the last roll call that the relay gave, and reports that as old and partial, with its ages grown. No roll call that is stale or partial, or has doubtful targets, prints "no one else". [The journal](../false-safe.md) has the options and the limits.

## Test
`a_wait_whose_relay_dies_still_names_those_who_were_not_safe` in `crates/cli/tests/leaders.rs`, on real processes.
