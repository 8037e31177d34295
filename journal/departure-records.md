# Departures, and moves that are kept

This entry is about the records. [Whom an evacuation follows](departures.md) is about the rule that reads them.

## The problem

A crew confirmed a move by adding itself to a set on that move, with the radios that it had heard. The next move replaced the move, and the set went with it.
All else that a node knew of who had left which unit was a time in memory, passed from neighbour to neighbour, and lost at a restart.
So each node had to decide what a move meant for each order as the move arrived, and every new order of arrival was a new bug:
[2840](bugs/2840-burnt-issuer-forgets-a-moved-crew.md), [2841](bugs/2841-crew-moved-twice-drops-out.md), [2842](bugs/2842-old-evacuation-reaches-a-crew-that-had-left.md), [2724](bugs/2724-message-reaches-a-crew-that-had-left.md), and ten before them.

## The record

When a crew saves a move it signs a *departure* (`crates/incident/src/departure.rs`). That has the move, the units that bound the crew, those that it leaves, and all its radios.
The tree keeps a crew in its old units until it holds the departure, so the record that ends the wait for a crew also names its radios.
By count, a departure is about 95 B, of which 64 are its signature, and its name is 7 B.

A superseded move, address or rate is kept beside those in force. `changes()` still gives only the latter, so the 30 or so readers of the present tree did not change.

## What names a departure

| option | why, or why not |
| --- | --- |
| The crew and the move's tag | **Chosen.** A crew that has lost its disk gives the same name to the same event, without knowing that it wrote one before |
| A number that the crew counts up | A crew on an empty disk gives an old number to a new departure. An order that named the old one would spare it |
| The move's version, covering all lower ones | A thief's move can have any generation, and the honest move after a revocation has a lower one. It would be spared |
| A hash of the record | An issuer that knew the first copy would follow the second, which a restarted crew may write days later |

Two records with one name are both kept, told apart by their signatures, and an order follows the radios of both. To keep only one would need a rule for which, and any rule drops a radio.
A crew departs only once it is level with its upstream, so after a lost disk it normally gets its first departure back and writes no other.
The same union lets a post or the crew add a radio that was enrolled in ignorance of the departure, with no set that grows.

## Crews that left with no departure

The first version had a crew depart only for its own moves, and for those of its team that listed it. Three tests then lost a pending radio from a standing evacuation.

| case | remedy |
| --- | --- |
| One post moves a crew into a team while the other moves that team | The team adds the crews that it has, as it saves the move. The move then awaits them too |
| One post adds a crew to a team while the other moves that team | The same, and the post that added the crew adds it when the move reaches it, as the team may not have heard of the crew |
| A revocation makes a saved move void, and the crew is back at once | Each post and the crew sign a departure that is named after the revocation |

Options that failed on paper:

- **Await every crew that is in a moved team.** A crew that is added a week later would be in the old division's evacuations until its relay started.
- **Have an addition sign the team's last move.** The field is there, but earlier releases left it empty, so each of their additions would look concurrent with every move.
- **Keep a crew in a void move's unit until it departs.** Void changes are not sent to nodes that never held them, so a crew on an empty disk could never end the wait.
- **Name the return after the void move.** A second revocation can make the move stand again, and the crew then leaves a third time under one move.

A move that loses to another is the remaining case. The crew departs from the loser's parent once that parent has saved the move, and not at all if a later move has settled the matter first.
The crew was never there on the ground: had it saved the loser, the winner's departure would list that parent.

## Who holds what

The plan was that every node keeps every move and departure until the unit is retired. The season's benchmark moves a tenth of 4,000 crews in each shift, so 90 shifts make up to 36,000 of each.
By count that is 7 MB on the air, or over an hour for a new radio. So below a division a node keeps the departures by the moves in force, and all that touch its own chain or division or name a radio that it serves.
It forgets the rest, and is not sent them in a comparison. Posts keep all, and so did divisions [at first](bugs/3302-divisions-keep-every-move.md).

Both ends of a link must agree on which departures they compare, or they never come level. Three mistakes there:

- A departure was to be dropped once all its radios had gone home. A radio is not told who has saved a retirement, so it and its crew disagreed for good, and its replies stayed `partial`. A random scenario found that. On a radio's link, being retired is now enough.
- A departure can be checked only with its crew's key, which may be in an addition that is history. To send the addition alone would bring a retired crew back to life. So a departure draws its crew's additions and retirement along.
- A departure by a relay that a stolen post made can't be checked by a node that never held that relay's key. It stays where it is, and is left out of comparisons.

A stolen relay's departure counts. It can only add radios to those that are followed, or end the wait for a crew that the thief already speaks for ([K35](bugs/K35-captured-relay-speaks-for-others.md)).

Sending superseded moves had one side effect. A retirement names only the last move of each unit, so a node that had the first move and the retirement showed `change_lost`. It now waits for the move that the retirement names.

## Old disks

A node that reads a crew in a stored move's set makes an unsigned departure for it (`crates/node/src/disk/old/moves.rs`), so its tree is as it was. The crew signs its own conversion, which takes the place of the unsigned ones everywhere.

| option | why, or why not |
| --- | --- |
| Unsigned conversions stay on the node that made them | **Chosen.** If a crew's relay is dead at the upgrade, a node with an empty disk keeps that crew in both chains, which is the safe side |
| They spread | Any node could then write any crew's departure, for good |
| Convert only when the disk's format is 5 or less | A salvage that has lost the format's row takes the disk for the present format. A crew in the set is proof enough, as this release never puts an awaited crew there |

## Tests

- `topology::tests::the_tree_and_the_departures_are_the_same_for_every_order_of_arrival` reaches each of 1,024 sets of ten records in every way, and reads each back as a start does.
- `units::departures` in the `tree` suite has the three cases above, and lost disks.
- `upgrade::moves` opens the last release's disks with moves under way, and then empties a division's.
