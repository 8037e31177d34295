# Messages, reasons and crew-mates

## The problem
A lookout's "Spot fire below you" could only be a critical event, and events only go up. So it reached `ic` and never his own crew. A relay could send no word at all, and "unable" had no reason.

## A record of its own
Only the last was built.

| option | against |
| --- | --- |
| a critical event of a new kind | a unit has no track, and a device holds none of its mates' tracks, so nothing would repair a loss on the way down |
| a notice that the crew's relay gives for its device | it needs that relay alive, costs a 64 B signature, and later orders wait for it |
| a mayday that needs no clearing | maydays are compared with the roster, so chat would hold up every start |
| **a memo: pushed, kept in custody, and compared last** | one more kind of record |

Memory must not grow with the season, so something has to end a memo. An expiry by age fails after restarts, when no node knows the age: two ends would drop it at different times, and hand it back and forth. So a post closes it,
an hour after it came if everyone has it, and after a day otherwise. Each disk remembers that, and answers an old copy with the closing. A team behind a ridge closes nothing, which is why a sender has a limit.

The price is that an empty disk gets back only the open memos. Older ones stay on every other disk that had them, and in the record.

A cursor into the log of memos is a count and a hash of all the ids so far. The other logs keep a count for each start in the meta record, whose layout is released. The hash needs no such table, but a foreign cursor goes back to the very beginning.

Memos are not signed. A device can't send one in another's name, but a captured relay can, as with events.

## Reasons
A first "accepted" is one bit in a set, and any other answer is a register. A reason is now a field of that register, and makes even a first "accepted" one. So it wins and loses with its answer under every rule for lost disks.
A separate message would have let "Road is cut" stand beside a later "accepted".

## Crew-mates' positions
Pushing them to every device would cost air on 40,000 links, most of which have no one looking, and would change the timing of every incident. So a device asks its crew when a client reads, at most every 8 s, and the read waits for the answer.
A subscription was weighed. It saves a byte for each answer, and needs state and a timeout at the crew.

Watching nine crew-mates all the time took a device's link from 227 B/s to 305 with a question every 5 s, and to 277 with one every 8 s.

## Off shift
It was [finished later](off-shift.md).
