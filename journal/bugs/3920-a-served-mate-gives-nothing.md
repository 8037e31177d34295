Status: fixed

# 3920: A mate that has a way up gives nothing to a radio that it can't carry

## Found by
[The outside check of reach](../outside-check-reach.md), on real processes with emulated radios, at `7735fdb4`.

## How it showed
A radio that hears only such a mate gets no evacuation, and neither gets the other's mayday. With no relay at all, they would have in about 15 s. The roll call truly says `pending`.

| the mate | steps, with `--shape 1x1x2x4 --nets crew` | result |
| --- | --- | --- |
| is served by a repeater | Cut a crew's radios off. Tune a repeater to them, which hears only some. Order an evacuation | in 2 of 2 runs the others had no order after 60 s. In the one that tried maydays, none crossed either way in 60 s |
| is itself a stray | `u1` and `u2` stray, and `u1` hears only `u2`. Order an evacuation | in 1 run, `u2` was named in 1.7 s. `u1` had no order after 70 s, and its mayday was not on `u2` after 60 s |

## Cause
A radio joins a huddle only while it hears no caller's rounds (`Access::is_without_caller`), and carries only for its own head or the standby.

## Fix
A radio that has heard mates take turns for 25 s, and has had nothing from a caller, begins a huddle and says so. A mate that has a caller joins it, out of turn, and speaks only with such radios. It hands in their maydays. Their receipts still wait for a relay.

## Test
`crew_mates`: `a_radio_that_hears_only_a_stray_gets_its_evacuation_and_gives_it_a_mayday`. The case with a repeater takes the same code, and was not run.
