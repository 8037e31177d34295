Status: fixed

# 422: A device that was reassigned to its own crew was listed as `left`

## Found by
The swarm, in 1,500 fresh seeds at `b2ef426`. It has not been shown on real processes.

## How it showed
In seed 400679 a radio with a full disk showed a reassignment to the crew that it was in, and 3 s later one to another crew. The first one's roll call ended with it under `left`. With room on the disk it is applied.

## Cause
That of [260](260-older-unsaved-reassignment-wins.md). The two were weighed together once the disk had room, so the radio obeyed the second and reported the first as overruled.

## Fix
That of 260: each is weighed as it is shown, and its outcome is saved later.

## What failed
Nothing else was tried.

## Cost
See bug 260.

## Test
`last_word_roll_calls::a_reassignment_in_place_is_applied_though_another_follows_it_onto_a_full_disk` failed before that fix. The scenario is in `scenarios/once-failed/`.
