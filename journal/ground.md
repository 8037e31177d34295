# One answer to "where could this concern someone?"

## The problem
Delivery, a roll call's sight, its age, a crew's answer, lists of maydays and messages each walked the tree in their own way. A reply was whole if its own walk met no trouble,
so each case that one walk forgot was a false all-clear: bugs 1834, 2001, 2003 and 2005, and before them 511, 701, 940 and 1700.

## The choice
The *ground* of an order, a message or a list is the set of units in which it could concern a radio (`replica/targets/ground.rs`). A crew gives its word if it is on that ground,
and a reader awaits the crews on the same ground (`client/ground.rs`). For an order, each crew that is moving is put to the very test that delivery uses.

| option | why not |
| --- | --- |
| Try the rule of delivery on every crew at each read | That is 4,000 walks for each order of a list of tallies on `ic`. A unit that is in its place stands for its crews, so only moving ones are tried |
| Make a reply partial while any post is out of reach | A cut-off division could never finish a roll call of its own people. It gets a true age instead |
| Await the new parent's crews only | The order binds the old chain until the move is saved, so that is the false all-clear |

None of these was built.

## Every reply that claims to be complete
| reply | what reading it for this mistake found |
| --- | --- |
| roll calls | bugs 2001 and 2003 |
| tallies | the same. They were also not `stale` while a post withheld a stolen relay's orders, though its list of orders was |
| lists of orders | bug 2247 |
| lists of maydays | bugs 2003 and 2005, and a moving crew |
| receipts of messages | bug 1834, a moving crew and an untold retiree |
| previews and `nearest` | neither named a crew that was out of reach. Both now have it under `partial` |
| rosters and summaries | they say where each device was last heard, and a hidden newcomer is absent in its old crew. Bug 940's doubt lacked other teams |

## Suspicions that were refuted
| suspicion | why it is no fault |
| --- | --- |
| A card keeps eight former crews, so an old stay drops out | It keeps 255, and forgets one only after a day, once every issuer has had time to hear of it (`crdt/src/visits.rs`) |
| A message to `ic` is `received` when only the deputy has it | As a name, `ic` means command, and either post is that. Otherwise no message could be received while `ic` is dead |
| A message that is closed after a day loses the names of those who lack it | Its receipts stay on disk, and `pending` is worked out from them at each read |
| A radio with two undated reassignments asks about only one | `maybe_crew` has one crew. But each such order has `unmoved: undecided` and a note on the radio, and stays `pending` |

These come from reading.

## What it does not do
A crew that is retired and has gone home is on the ground, and is not awaited. That filter is on the reader's side, since a needless word costs nothing.
