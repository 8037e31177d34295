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

## Suspicions that were refuted
| suspicion | why it is no fault |
| --- | --- |
| A card keeps eight former crews, so an old stay drops out | It keeps 255, and forgets one only after a day, once every issuer has had time to hear of it (`crdt/src/visits.rs`) |
| A message to `ic` is `received` when only the deputy has it | As a name, `ic` means command, and either post is that. Otherwise no message could be received while `ic` is dead |
| A message that is closed after a day loses the names of those who lack it | Its receipts stay on disk, and `pending` is worked out from them at each read |

These come from reading.

## What it does not do
A crew that is retired and has gone home is on the ground, and is not awaited. That filter is on the reader's side, since a needless word costs nothing.
