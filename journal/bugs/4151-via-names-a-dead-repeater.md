Status: open

# 4151: For some seconds every node says that it is reached through a dead repeater

## Found by
The field check's plan `nets-reach`, with seed 6111, in [the final check](../final-check.md).

## How it showed
With a deputy, and a repeater that hears only the posts: kill `ic`, and kill the repeater 9 s later. About 5 s after that, the `status` of every node has the repeater under `via`, though none has used it.
That lasted up to 8 s. It showed in 1 of 2 scripted runs on `7d14ccc3`, and in 4 of 4 on `bb5fd7d8`. With the repeater left running it showed in neither of two.

Nothing depends on `via`, but each radio's page shows it as a banner.

## Cause
It is not traced. The deputy has it first, so our guess is that the deputy briefly believes in a way to `ic` through the repeater, and passes that down.

## Test
`open_bugs::health::open_no_radio_says_that_it_is_reached_through_a_dead_repeater_that_it_never_used`. The field check's rule "via names a repeater only where it has been" fails if a run meets it.
