Status: open

# 170: A radio that another division serves never finds a crew of its own

## Found by
A model testing from outside, on real processes, in 2 runs of 2. Its control, in which the radio never heard the other division, was right.

## How it showed
`ic` was dead, and two divisions could not hear each other. A radio of `d2` was served by a crew of `d1`. Then it also came in range of a crew of another team of `d2`.
After 120 s it did not have `d2`'s evacuation, and `d2` did not have its mayday. It was the same before the fixes of [124](124-radio-beside-an-unknown-team.md) and [151](151-own-team-is-an-island.md).

## Cause
A crew answers a searching radio only if it leads to a unit of higher precedence than the radio reaches already (`leads_higher_than`, in `router/search.rs`).
`d1` comes before `d2`, and the rule does not ask whose radio it is.

## What was tried
No fix has been tried, and nothing suggests that one is impossible.

## Test
`guests::search::open_a_radio_that_another_division_serves_finds_a_crew_of_its_own_while_the_two_are_apart` is expected to fail. It failed so on each of 30 seeds, and passed on each of 10 when the radio never heard `d1`.
