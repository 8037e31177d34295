Status: fixed

# 943: A name in doubt left the roll call once it was proved to be a target

## Found by
Swarm seeds 6006107 and 6009638, at `03c36025`.

## How it showed
An issuer had lost its disk and regained an order. It listed a true target under `maybe_left`. The radio moved again, and its name was then in no list.

## Cause
Such a doubt was worked out at each read, from the stays whose verdict was exactly `MayHaveLeft`. A later move can give the times that a restart had lost, and the verdict becomes `Left`.
Those are listed only when the stay or the order is new to the node, and neither was.

Seed 6009638 lost the name 0.8 s after the move. In 6006107 the radio moved twice between the two reads, so there the cause is inferred.

## Fix
`dab630f5`, made for bug 800, puts such a name on the replicated list `MAYBE` when the stay and the order first meet. No later verdict takes it off.
Both seeds passed after that commit, but so would any after a redraw. The test shows that it was the fix.

## Test
In `roll_calls::visitors`, `a_name_in_doubt_stays_when_a_later_move_dates_its_stay`. It loses the name if `would_go_unnamed` is made false, as it was in effect before.
The seeds are in `scenarios/once-failed/`.
