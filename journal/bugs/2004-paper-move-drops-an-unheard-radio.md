Status: fixed

# 2004: A radio that was out of range as its crew was moved never got its evacuation

## Found by
A model that tested real processes from outside: the outside case `rests/paper_move_drops_an_unheard_radio`.

## How it showed
A division evacuated while one radio was out of range. Its crew was moved on paper. The radio came back, never got the order, and was `left`.

## Cause
[1220](1220-cut-off-crew-left-by-its-teams-move.md) made a crew wait only for the radios that it hears. A crew that was itself the moved unit waited for no one, nor for its comparison of orders.

## Fix
Such a radio goes on a rung of its own, `CARRIED_OFF`. The order then binds it wherever it is for as long as it stands, is sent after it, and awaits it. A new radio of that name inherits this.
One that is outside the order's area goes on judging, and the old chain is told whether it is present.

The crew writes the rung as it gives its word, for every evacuation that it holds. The issuer writes it too, for an order that it gave before the move was made, as it may have been cut off from the crew all along. A moved crew now waits as the crews of a moved team do.

## What failed
The first version stopped following a radio once it had confirmed, or had said that it was outside, and worked out its heirs at each use. A model that tested it from outside found three faults. The order left the radio's list as soon as it was shown.
An outsider that was switched off, and came back inside the area, was never told. A new radio got nothing, as no node sent the old one's rung its way. Each now has a test that failed first. Following every outsider then broke an older test, in which one that is in contact leaves with its crew. So only a silent one is followed.

These were weighed, and not built.

| option | why not |
| --- | --- |
| The crew waits for all its radios | One that is switched off keeps the whole crew under every later evacuation of the old division |
| An order follows whoever is `LISTED` | That rung also has those who walked out, and they are off the ground |
| The issuer follows all that were pending | A cut-off issuer would evacuate a team that had saved its move hours before |

## Cost
A few bytes for each such radio. The rung moves the places of answers in a comparison, so the wire changes. An order that a cut-off issuer gave after the move was made, or can't date, does not follow a crew that saved the move without it. Those radios are named as `left`, so no wait succeeds.

## Test
`roll_calls::on_the_ground::an_evacuation_follows_a_radio_that_was_out_of_range_as_its_unit_was_moved` and the test after it failed without the fix.
