# Reassignments and roll calls

## The problem

A reassignment was an ordinary command that a device obeyed when it applied it. Once old commands became repeats, a device on a restored disk
could either obey an old move again or miss a new one. And a roll call was computed from the roster of the moment, so a device that moved
away vanished from it, and the order looked complete.

## The choice

A reassignment is one act on the roster. Its issuer lists whom it moves, 2,500 at most, with a version for their cards, and the highest
version wins wherever and however often it is seen. So it needs no "at most once". The other option was to keep the move in the inbox and obey
only an `applied` one. It was judged on paper: a device that is off when it is reassigned would never move.

Devices no longer join a crew by themselves after 20 s. A crew carries a stranger as a guest, and `status.stranger` says so.

Who is a target is a grow-only set that travels with the receipts, as does who has heard of a cancellation. A target that moves away is
shown under `left`. The set is saved in the same commit as the command.

## What the model and the swarm found

- Two rival reassignments could each win on different nodes, and one could tie with the device's own move.
- A unit's second reassignment missed those whom its first had taken away. It now follows them.
- The targets were at first saved after the command, so a crash between the two lost a name. So did a device that arrived during the fsync.

## Rivals need the least that an age can be

Two reassignments are *rivals* if the later one's issuer had not heard of the earlier. Ages decide between them. Everything else in the node
needs only the most that an age can be, so the other bound had gone slack in three places without anyone noticing.

| where | seed | now |
| --- | --- | --- |
| A long item is cut into pieces once. Its least age ignored the time that the pieces then waited on a bad uplink | 41365 | the wait, which each piece already carried, counts for both bounds |
| A frame that waits out a pause gives loose bounds. A device asked for closer ones only to spare a repeat, and the answer had only the upper one | found by reading | a loosely dated reassignment waits up to 5 s for its age, and the answer has both bounds |
| A device carried the order behind a ridge. No one believes a device's word on an age, so no one there could know it | 23188 | the order enters the inbox, and moves the device only once it is dated as the later |

I first took 23188 for a case of the first row, as its text is long. It still failed after that fix, five seconds later than before.

For the third row there were three options. Believing the carrier would let a captured device void another's reassignment. Moving at once and
correcting later fails, because the new crew does not hold the order and so never dates it. Staying needs no state: a rival that has not won keeps
the card's own version, so the device looks for such orders in its inbox whenever a command changes.

Sending both bounds for every command in `Dates` would add a byte or two to each three. Only reassignments have both.

## Moves and lost disks

A move that was made before catching up used to be noted on the disk, and asserted again at the next start. A copy of that disk, put back, undid
every later move. Such a move now takes a version 2^22 higher, in the same write, and no later start stands by it. That allows 1,024 of them in a radio's life.

A device that has caught up and hears its crew outbids any card that puts it elsewhere, as a captured relay may have made that up. The audit
(races, seed 501) met a true one. The device had moved to a division whose node was dead, come back on an empty disk, and caught up at home
before the card arrived. No wait can be long enough, so the device now tags each move with 32 bits of a keyed hash, and believes a card that has its
tag. A signature would take 64 B, and no other node needs to check it. Keeping tags only in memory would not do: a card is late because a relay was down.

## Who has left

| fault | found by | now |
| --- | --- | --- |
| An issuer lost a command and got it back after it had heard every unit. It showed targets as pending, listed none, and dropped them as they left | 42724, 46116, 62290, 66224 | it lists them as the command returns |
| An emptied issuer lists its targets as it hears their crews. It stopped when the command expired, and so dropped those who left later | 85605, 85763 | it finishes the list whether or not the command has expired |
| A device joined the target and left again, and the issuer heard only of the second move | the audit's `leavers_are_named` | a card says which crew its device has left, and the issuer lists it if that was after the issue |
| An issuer lost the only copy of a list, and a leaver's card came back before the command did | the audit (seed 12007) | the last moves are also gone through as a command returns |
| An issuer on an old disk got back a command that was newer than its cards, and listed a device that had long gone | 1193, with another change | only commands that the disk held are judged by its cards |
| An emptied target lacked the enrolment of a visitor that had gone home, and so left it out | reading, for the audit's `left_converges` | an enrolment goes wherever a roll call names its device |
| An emptied target lacked that visitor's card, and so took a reassignment to be following it | likewise | a device outside the target is `left` on every node, until it applies |
| A command's target left and got a new radio. The roll call named that one, but no cancellation went to it | the audit (stories, seed 11) | a command to a device always lists its present radio |

The audit's two cases did not come again in one more run, so which of these rows it had met is an inference.

For the second row I considered letting any unit list a device that it sees leave. A unit that has been cut off can't tell a device that left before the
issue from one that left after it, and the issuer can. Listing on a command's return first named a device that had left half an hour before:
an emptied crew counts itself as heard, and has everyone at home. It now waits to hear its parent.

Three seeds were the checker's. In 41568 a paused crew reported a visit that had ended 70 s before, to a division that holds no later card of a stranger.
In 68311 a moving device carried a cancellation out of a cut. In 4792 a move took 82 s over a bad link, which is late, and a summary was called wrong for it.

## What did not help

A generator of tiny incidents with 8 to 20 moves, reassignments, cuts and lost disks, aimed at two devices, gave no wrong result in 2,200 scenarios
with the fixes, or part of them. It gave none in 900 without them either, so it is not kept. These faults need a particular order, which the tests in `reassignments`
and `roll_calls` set up.

Seed 25068 once applied a reassignment twice. It passes at `5b1de7a` and at `1284daf`, and 260 other draws of its scenario at `1284daf` do not show
that fault. It was the checker's, as [bug 409](bugs/409-reassignment-applied-twice.md) tells.

## What was left

Four cases were left wrong: a stay that the issuer heard of late, a rival with a higher version, the moves of two disks, and capabilities on a copied disk.
[unordered-moves.md](unordered-moves.md) has how each was mended, which outdates some of the above.

## Names that dropped out while an issuer caught up

Of 20,000 seeds, three were wrong in one way (100815, 110128 and 111163). An issuer on an empty or old disk named a device as pending, as its
roster had it at home. Then an old card of that device came, from before the issue, and the name dropped out until the latest card followed.

| rule | result |
| --- | --- |
| An expired command lists a newcomer that had moved before its expiry | No gain. The guess was that the commands had expired, and they had not |
| Such a device stays pending for as long as the roll call is stale | 100815 passed. In 111163 another name now dropped out, once the roll call was current |
| The same, and it is listed for good if a later card shows a move since the issue | **Chosen.** 100815 and 111163 pass |

In 110128 the device was in the target for 11 s around the issue, and went back to the crew that it had come from. Its relay's old disk still had it in that
crew, saw no move, and passed the card on as dating from its own start. Any later card now renews that date.

That scenario still fails, at another issuer. This one was paused from before a command was sent to it until 32 s later. It names a device as pending while stale,
and drops it once current, as the device had left before the command was really issued. The checker goes by when the call was sent. Another model has since
[judged the checker to be wrong](unordered-moves.md#three-seeds-that-were-the-checkers), here and in 121412. A card's list of stays has replaced the last rule in the table.
