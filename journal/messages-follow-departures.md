# Messages that follow a moved crew

## The problem
A team's warning must reach each radio that was in the team when it was sent, though its crew is moved meanwhile. That had its own mechanism, beside that of evacuations. The team's relay ruled on each crew that had left, by times that only memory held.
The crew then named its radios, and a post stood in for a silent team. It took five bugs to get that far (2310, 2408, 2722, 2723 and 2724), and the last stayed open.

## The rule
It is now the rule of [departures](departures.md), by the same function. A message names the departures from its unit that its sender knew, and follows the radios of every other. Whom it follows is worked out from the records, and no node rules on it.
So the team, and the crew that has left, need no longer be alive for the receipt to end.

A message is not signed, so neither is its list. A captured relay could already drop it or confirm it falsely.

## What a sender can't work out

| it lacks | so |
| --- | --- |
| departures, after an outage or a lost disk | each unit that first gets the message adds those that it held before the message's earliest time. Otherwise a radio with a new disk would warn every crew that had left its team that season |
| the moves of an outage, when the team's receipt comes first | the receipt is `partial` until the sender has caught up with the team, as a roll call is with its issuer |
| a departure that the crew's next move has overtaken | it is `partial` while a crew that has answered is gone and no departure says so |
| another division's revocations and replacements | a post adds such a radio to the receipts, once any heir has the message. It no longer has to name the heir |

For the second we weighed a receipt that names what the team knew. It would need both the departures and the crews that had come in, and a way out for one that is spared later. A count of them, as of thefts, fails since nodes forget old changes.

Both ends of a link must agree on whether it needs a message. The spared departures therefore travel with the message itself, and a side that offers one which it no longer needs is sent them.

## What failed
`every_order::a_warning_and_a_retirement` left a radio pending for good in four orders of events. Its crew was moved out and then went home. A device was told who had saved a retirement only within its own team, so the sender took the radio to be still on the ground.
The post no longer excused it, as to the post that departure was over. A device is now told this of its whole division, and of those who have left that ([3162](bugs/3162-leavers-receipt-awaits-a-retired-crew.md)). By reading, the same gap would have held up a supervisor's warning to a division after any retirement there.

## Messages of earlier releases
Their rows name crews. A spared crew becomes the departures that were converted for it. The radios that such a message followed stay in it as a set, since an old disk has only a crew's last move, and so no departure from the team that it left first.

## Maydays
Departures do not replace a moved crew's word on its callers (`sync/callers.rs`). An old division needs to know whether a caller was *heard* after the move, and a departure lists the silent too. Using it would bring back 1748, and would delete nothing.

## Cost
By count, 7 B in a message for each departure that it spares, and 2 B in every message. A radio that joins a moved crew no longer gets its old team's warnings.

## Tests
`messages::moved_crews` has the directed cases, and random histories in which a crew is moved out and back while nodes are cut off, restart and lose their disks. 120 of those histories had no false receipt, and each ended with one.
