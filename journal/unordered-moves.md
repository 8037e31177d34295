# Moves, capabilities and leavers that versions can't order

## The problem

The promises listed three wrong answers. In each the node had let a version, or the lack of a record, stand in for knowing which of two things came first.

| case | what it did |
| --- | --- |
| two reassignments whose issuers had not heard of each other's | the higher version won after 5 s without an age |
| a device's writes on two disks | the higher version won, or for capabilities whatever had been set before catching up |
| a stay in a command's target that the issuer heard of late | a card told only of the last crew, and only until some node restarted |

Each is partly a lack of evidence that could have been kept, and partly something that no node can know. The card now keeps the evidence, and for the rest the node says that it can't tell.

## Reassignments

A reassignment now names the last move of each of its devices that its issuer had heard of, in four bytes, and a card names the reassignment that it last obeyed.
One replaces another only if it names that one, or their ages prove it later. Moving only on proof makes it safe to weigh every reassignment in the inbox again whenever an age comes.

**What can't be known.** `ic` and a cut-off strike team each reassign a device, and `ic` restarts before the heal. Let `ic`'s order be the first, or the second: it can't know how long
it was off, so every node ends in the same state. The device stays where it is, shows the order, and asks its holder. `reassignments` plays both histories with each of the two versions the higher.

| option | why not |
| --- | --- |
| ages alone | a device that was off when it was reassigned has no age for its last move, so it would ask after every such night |
| the issuer signs the crew that it believed the device to be in | two rivals can lead to one crew, and a device can miss an order in between |
| move at once, and correct later | the new crew does not hold the rival, and so never dates it |

An order names 128 moves at most. A device whose move is left out goes by ages, or asks.

The model check found a mistake in my first draft at once. It took an order with the card's own version and crew for the one already obeyed. A later order to the same crew was then
ignored, and a rival from between the two won.

## Writes on two disks

Each register of a card names the last four starts that wrote it. A higher card that names this disk's last writer has followed it, and is taken. That ends the case of the copied disk.

**What can't be known.** Disk B writes b, which is delivered. Disk A writes a, and has met no one. Either B was lost and A came after it, or A came first, was set aside, and has been put back.
All nodes are in the same state. In the first history promise 1 requires a, which was saved on a disk that survives. In the second b was on a disk that has been lost, and no promise keeps it.
So only a is right in both. The device writes it again above b, and asks its holder.

If the card has forgotten the starts of that time, the device can't tell a fork from an old copy. It keeps a write that no neighbour has yet met, gives up any other, and asks in both cases.
That question is kept in memory only, and so ends with a restart. One about a reassignment does not.

Only the device rules on a fork. If both disks are lost before either has heard of the other's write, the higher version wins and no one is asked. The later write has then been lost with its disk,
as it would have been had it never left the device. The model found this with three lost disks.

| option | why not |
| --- | --- |
| a leap in version for capabilities, as for moves | two disks can both leap, and most programs set them at every start |
| take the neighbours' memory of a start as a sign that its write was delivered | a track can cross without the card |
| name every start that sets capabilities | by count, 6 B more on each card of about 16, throughout a division. So the first write of all, and the same value again, go unnamed |

I meant to delete the leaps, and kept them. Overruling a lost move counts as a new move, which defeats a reassignment that is on its way, and a leap usually spares that.
The model no longer catches a missing leap, as nothing that it checks now depends on one.

## Leavers

A card names the crews that its device has left, each with how long before the last move that was. Those spans are of running time, so they are lower bounds and survive any restart.
An issuer that has kept its command lists each stay that is new to it, unless that surely ended before the issue. `ic` does so for a visitor that has left the issuer's division, if the times prove it.

**What can't be known.** An issuer has lost its disk, and a restart has lost the time of a move. The device left before the issue, or after it and unheard. To list it would bring back the fault of naming someone
who left half an hour before, after every such restart. To leave it out would hide a target. It is named under `maybe_left`, which is worked out on reading and not replicated.

I considered a set of those known to have left before the issue, beside the list of targets. It would cost air on every command, and still fail for a device that had visited twice.

**What is still wrong.** A card keeps eight crews, and none from over a day before its last move. A stay that drops off before the issuer has heard anything is not listed. Keeping a mark for "somewhere, before then"
would name every well-travelled device in every roll call that has lost its age. Keeping all stays would let cards grow with the season.

## Three seeds that were the checker's

Seeds 110128, 121412 and 151360 each had a stale roll call name a device as pending, and the first current one drop it. The checker forbade that if the device was in the target at any time after the call was *sent*.

| seed | the device left | the command was saved | the name dropped | the device came back |
| --- | ---: | ---: | ---: | ---: |
| 110128 | 130 s | 162 s, by an issuer that was paused when the call came at 129 s | 173 s | not before then |
| 121412 | 53 s | 67 s | 145 s | 149 s |
| 151360 | 24 s | 70 s | 95 s | 114 s |

A command binds whoever is in its target while it stands, and it stands from when it is saved. None of these had been a target when its name dropped, and to keep it would have been the fault of listing an old leaver.
The rule now runs from the call's return until the read. The three histories of `48483d0` fail the old checker and pass the new, and a test has both edges of the span.

## The swarm

Seeds 160001 to 163400 gave no wrong result, without nets: 700 and 1,200 on two drafts, and the last 1,500 at `712c690`. Nine were late. Three of those had no bad link
(160494, 162066 and 162276), and each is late at `48483d0` too. The swarm had not found these faults before either, so the tests in `reassignments`, `two_disks` and `roll_calls` are the evidence that they are mended.
What the longer cards cost a division's refill was not measured.

## The checker took a question for an answer

Seed 217943 was the one wrong result of 20,000. A device got a second reassignment that it could not yet prove later, so it stayed and named the other crew in
`maybe_crew`. Within two seconds the proof came, and it moved, rightly. The checker had read its status in between, and took the crew there as settled for good.

A status now settles every choice but the one that it asks about, and only until the next status. I did not simply skip such statuses, as that would
have left every other crew open too.

A reader who had not written the change agreed that the node was right, and that the test fails without the change. But the checker now let a device go back to an *earlier*
move, if it had first named that crew in `maybe_crew`. The question now stays open only for a reassignment that may have been issued after every move to the device's present crew, and a second test holds that.

## A name that dropped as its device came back

In one draw of seed 3590 a stale roll call named a device that had left 86 s before the issue. The first current one dropped it, 0.4 s after the device had placed itself back from another team.
No news of that could have come, so the node was right. The checker now counts a return only once the issuer must have heard of it.

The limits of four starts and eight stays above, and the question that a restart ended, are mended in bugs 406 and 407.
