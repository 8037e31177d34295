Status: fixed

# 151: A radio whose own team was cut off never tried another team's crew

## Found by
A model testing from outside, on real processes.

## How it showed
A team's relays were behind a ridge. One radio heard its own crew, and also another team's crew that reached `ic`. After 150 s `ic` had no mayday, and the radio no evacuation.

## Cause
Any live crew of its own team kept a radio from searching, whatever that crew led to.

## Fix
A radio searches whenever none of its crews has led to `ic` for 10 s. It keeps its own crew beside the one that it finds.

While `ic` is dead that is every radio, so a search must cost little. It now knocks, as [124](124-radio-beside-an-unknown-team.md) describes, and a crew answers only if it has led higher than the radio for 10 s.
Without that wait, the first crews to hear of `ic`'s return would draw the radios of all the others.

## What failed
Running the old search was ruled out on paper. On a network where every address answers, each radio would make two handshakes a second for as long as `ic` is dead.

## Cost
A knock takes 33 B on the air. A radio sends up to 16 a second while its team is cut off, 8 while it reaches a division, and 40 while it has a mayday open. No crew gets more than one a second from it.
At the lower rates a large division takes longer than 60 s to search, which is listed under 124.

## Test
`guests::search::a_radio_whose_team_is_cut_off_is_served_by_a_crew_that_is_not` failed without the fix. `a_radio_that_hears_every_team_dials_none_because_ic_is_dead` guards the cost.
