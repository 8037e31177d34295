Status: fixed

# 1220: A crew that is cut off as its team saves a move is `left` on the old chain's evacuations

## Found by
A reading of the code against the promise that a move on paper takes no one off the ground.

## How it showed
A crew was behind a ridge, and its division ordered everyone out. Its team was then moved. The roll call gave the crew's radios as `left`, and they never got the order.

## Cause
Only the moved unit's relay was asked for its word, and that ended the old chain for all below it. The checker took the same view.

## Fix
A team's move lists each of its crews with each division that the crew may believe itself to be in. That division's evacuations bind the crew until it has given its own word.
It does so once it has saved the move, has compared orders with its upstream, and has a receipt for each of those evacuations from every radio of its own that it hears.
An evacuation that must reach another division this way also goes up in the class of orders, and no longer as a copy for the archive.

The checker now holds the old chain to such a crew until word of the move can have reached it (`truth/stragglers.rs`). The bench reads the crew's `units` to see when it has saved the move.

## What failed
The first version had three faults, which the next 400 seeds showed.

- It held a crew that had since saved a move to another team (11114). A crew is now held only while it may be in the team.
- A post that had not heard a cut-off team's word moved it again, and its radios then took an evacuation of the division before last (11155). That race was there before, but waiting for
  old orders made it certain. A node now remembers the units that it had left, and takes no order by those alone.
- A node that lacked a retirement compared the team's move in another section than its upstream, for ever (11255). A change that is offered again is now answered with every move and retirement that bears on it.

These were weighed, and not built.

| option | why not |
| --- | --- |
| The team waits for its crews before it gives its word | One dead crew would keep the other four under both chains for good |
| Any crew of the team that has not given its word counts as behind | A crew that joined the team later would take the evacuations of a division that it was never in |
| The move lists crews, but not their divisions | A second move would put every crew back under the first division, as one had yet to leave it |
| Each radio gives its word | One radio that is off keeps its team in the old division's comparisons all season, and 50 words cross the incident for each move |

## Cost
A team's move is about 4 B longer for each crew, and each crew's word goes to every node. A single radio that is out of its crew's range still goes with its crew, and is `pending` on the new chain alone.

## Test
`units::moves::a_crew_that_is_cut_off_as_its_team_saves_a_move_is_still_evacuated_by_the_old_chain` and the two after it, and the checker's `reshaping::a_crew_stays_pending_on_the_old_chain_until_it_can_have_heard_of_its_teams_move`.
