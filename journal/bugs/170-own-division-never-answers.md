Status: fixed

# 170: A radio that another division serves never finds a crew of its own

## Found by
A model testing from outside, on real processes, in 2 runs of 2. Its control, in which the radio never heard the other division, was right.

## How it showed
`ic` was dead, and two divisions could not hear each other. A radio of `d2` was served by a crew of `d1`. Then it also came in range of a crew of another team of `d2`.
After 120 s it did not have `d2`'s evacuation, and `d2` did not have its mayday. It was the same before the fixes of [124](124-radio-beside-an-unknown-team.md) and [151](151-own-team-is-an-island.md).

## Cause
A crew answers a searching radio only if it leads to a unit of higher precedence than the radio reaches already (`leads_higher_than`, in `router/search.rs`).
`d1` comes before `d2`, and the rule does not ask whose radio it is.

The same mistake had a second form. A radio that reached `ic` did not search at all, so it missed its division's evacuation if that division was cut off with a crew in the radio's range.

## Fix
A radio searches while any unit above it is out of its reach. Its knock names the units that it lacks below its root, and a crew of another part answers if it reaches one of them.
A crew is told nothing of other divisions, so it also answers if its root comes before a division that the radio lacks. The radio keeps such a crew beside its own while the two parts are apart.

## What failed
The knock first took any number of units. One flipped bit then made a welcome read as a knock, which a test of the link caught. It now takes three at most.

The first version missed a crew of a third division whose root is the very unit that the radio lacks: that unit is not in the crew's reach, nor below its root. A tester found that, and such a crew now answers.

## Cost
Counted, not measured. While a crew, team or division is dead, each radio under it sends 8 knocks a second of 37 to 45 B, which is up to 360 B a second. Before, only a lost `ic` caused that.
A radio with a mayday open and no way to `ic` sends fewer of the longer knocks, so they take the same air. The search is as slow with very many crews as [124](124-radio-beside-an-unknown-team.md) says.

## Test
In `guests::search`, `a_radio_that_another_division_serves_finds_a_crew_of_its_own_while_the_two_are_apart` and `a_radio_that_reaches_ic_finds_its_division_where_that_is_cut_off` failed without the fix.
`a_radio_that_reaches_ic_finds_its_division_through_a_crew_of_another` covers a crew that can't tell, and `…_through_a_crew_whose_root_that_is` failed on the first version. `a_radio_that_hears_every_team_dials_none_because_its_division_is_dead` guards the cost.
