Status: open

# 2622: A gone caller's mayday keeps lists stale or partial for good

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2621406. [This scenario](2622-2621406.toml) is what is left of it after shrinking.

## How it showed
A radio raised a mayday as its crew was moved to another division, while both divisions were dead. The crew was then retired as gone. At the check the old division's list of maydays was `stale`, and the lists above and below it were `partial`. Seeds 2620208 and 2620383 have the same three steps and the same symptom, and so has one seed of [2313](2313-two-untraced-seeds.md).

## Cause
Not traced. The old chain keeps the mayday, and asks after it only while `is_being_moved`. The `partial` lists look like [2345](2345-question-passes-for-a-held-back-mayday.md).

## Fix
None has been tried.

## Test
`open_2622_lists_of_maydays_settle_after_a_callers_crew_is_moved_and_retired_as_gone`, which is expected to fail.
