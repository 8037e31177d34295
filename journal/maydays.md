# A mayday is a record of its own

## The problem

A mayday used to be only a critical event of a certain kind. Its device cleared it with another event, and a unit cleared it
with a notice that never expired. Each node worked out its list by reading its log of events. Checks from outside found five
faults, and all came from that one choice.

- A notice holds only under its issuer, so a cleared mayday opened again when its device moved.
- Events are history, and history is fetched last. An emptied `ic` said that no mayday was open for 112 s.
- The log is on disk, so a unit with a full disk listed none.
- Events go only up, so a crew-mate's phone knew nothing of a mayday beside it.
- Every clearing stayed in memory for the season, as a standing command.

## The design

A mayday is *open* until it has a *clearing*, and a clearing is never taken back. Every unit above the device holds both, and so
does every node of its strike team. They are compared in the same section as the roster. Two nodes that are level therefore
have the same maydays open and the same ones cleared, and a calm link pays nothing for it.

Memory has the open ones. For each device that has cleared any, it has a digest of their ids, and the last 64 ids. The clearings are on
disk. If two digests differ, each end sends all of that device's clearings, which are seldom more than a few.

One item carries both the record and its event, so the way up costs what it did before. A critical event that comes without the
record opens nothing. That is what lets history be fetched again without opening old maydays.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| keep the notice, and have it follow the device | it stays in memory for good, and an issuer's lost disk or a cancellation still opens the mayday |
| compare open maydays only, and answer a stale one with its clearing | nothing brings a clearing back to an emptied disk. Once every disk has been lost in turn, one old disk opens the mayday again |
| compare the clearings with history, last | a node on an old disk would be level, and call its list current, with a cleared mayday in it |
| **compare both with the roster** | an emptied `ic` fetches the season's clearings, about 100 B each, before its list is current. It lists the open ones first |

A unit's clearing still issues a notice, because the inbox is where a holder looks and released clients expect one. That
notice expires after 12 hours, and nothing depends on it. Cancelling it used to open the mayday again. It no longer does, as a
clearing that can be taken back needs an order between the two that no lost disk can upset. The way back is a new mayday.

## Who is believed

A device may speak only for itself, yet its team-mates can hold the last copies. At first a crew took a team-mate's copy as no
more than a question. In 6 of 400 simulated runs the caller and its cut-off crew then both went back to old disks, and the
mayday never reached `ic` although phones still showed it.

The caller could sign its mayday. But no unit has a device's public key, so the signature would need the key and its certificate
with it: 160 B on the first and most urgent hop. Instead the crew signs what it passes *down* to team-mates, 66 B on each of those
links, and any crew takes that back from anyone. The way up is unchanged. The signature covers no age or later position, so a
copy that comes back this way has neither.

## The caller's position

Team-mates get none of the caller's telemetry, so its newest position comes with the mayday, and again every 10 s from each
unit in between. Repeating it costs about 25 B a link for each caller, and means that no digest has to cover a value that is always changing.

The first version kept whichever position had the later time. That was wrong in about 7% of simulated runs. A time is only a
bound, which loosens at every hop and is lost at a restart. Positions are now ordered by the device's own count of starts and events.

A lost disk can have used a higher count, so a fix that was taken after the held one came wins regardless. In seed 150181 a paused division got the lost disk's
position only after the caller's last fix, and kept it. The node that has the proof now gives the later fix the higher version, and sends it up every 10 s.

## Disks of older releases

At its first start a node reads its critical events once, and makes a record of each mayday and of each `clear` event. An old
clearing notice hides its mayday while it stands, as it always did. Only the notice's issuer turns it into a clearing, once it has
caught up. Any other node might have missed the notice's cancellation, and would then close for good a mayday that was open.

## Wrong guesses

- I expected the record always to arrive before the event, as its section is compared first. The sections are compared side by
  side, and on real processes the event came up to 14 s earlier. An open mayday's event now never crosses without its record.
- A comparison pushes whatever lies in a range that differed. A device that joined a team with 135 open maydays sent each one
  back as soon as it had it, and was still catching up after a minute.
- With the strike team dead and no ring, the crews of a team have no link to each other. The caller has one to each, so it now
  tells them itself.
- A node offers upwards what it holds of devices that have left, as no comparison covers that. At first it looked when history
  had been compared. Word of a move could come just after that, so it now looks once the cards are level.

## Wrong lists that the swarm found

At `1284daf`, 5 of 11,200 fresh seeds had a wrong list, and two more were known. They had four causes.

| seeds | what happened | the cure |
| --- | --- | --- |
| 20891, 40246, 40670, 49284 | Only the disk knew which maydays were cleared. While it could not be read, a late copy opened one again, and new clearings were dropped. | Memory has each device's last 64 cleared ids. All of them would grow with the season. |
| 49172 | A mayday goes before the roster, so it overtook the card that put its caller in that crew. A unit that was catching up listed everyone for that reason, but only in its own list. | The mayday of a device that has ever moved carries its card. That exception is gone, and so is the card that a caller sent to other crews. |
| 43947 | A team-mate had the last copy. The caller's card arrived in the middle of a comparison, so the mayday was no longer a stray and had not been compared either. Then the caller moved on. | Such a card starts the comparison again. |
| 22954 | A device drops a card that its crew lacks, and so took the caller to be at home for two seconds. The crew did have the move. It lacked only a change of capabilities. | See below. |

A device used to keep a caller's card for 20 s after its crew had disowned it, in the hope that the caller would be heard. That was a guess, and a
caller that was out of reach for longer vanished from the list. Keeping the card for good is wrong too, as the move may be lost everywhere else, and the
rosters would never agree. My first cure for 22954 fell back on the crew's older copy, which mended that seed and left the guess.

Now the roster follows the crew at once, and the list goes by the dropped card until a newer one comes. No comparison covers such a mayday, so the device
sends it up every 10 s and [asks for confirmation](custody.md). The answer is its clearing, or the caller's newer card. If the move was lost for good,
the device used to list a mayday of another team until it was cleared. It now [asks the caller](#a-move-that-one-team-mate-remembers).

The audit found one more. An emptied `ic` listed an enrolled radio's mayday before it had saved the enrolment, and after a crash held the mayday back for want of
the name. A list now waits for enrolments to be saved too. Seed 81305 was the checker's: it took a radio's code, which a node gives after waiting 20 s for the name, for a stranger.

Seed 104741 came from that wait. A team-mate restarted with a replacement radio's mayday on its disk, but not the enrolment. It waited 20 s from its start,
and listed the mayday by the radio's code. Then it heard of the radio again, took that for the first time, and began a second wait, which hid the mayday for 2.7 s.
A node now notes at its start which radios its disk has maydays or commands of without a name, and never waits for those again. No packet changes.

## Three ways to list one too many

These stood in the manual as shortfalls. Each was set up in a cluster test first, which failed.

### Word of a clearing, without the clearing

A unit's notice is an order, and goes first. Its clearing went with the roster. If the unit lost its disk in between, the caller's phone
said "cleared" beside an open mayday (audit seed 12015). In the test that happened on the first seed. A device's own `clear` event and its clearing
were two records as well, though 60 seeds never parted them.

| option | why not |
| --- | --- |
| send the clearing first | it narrows the window, and a lost frame opens it again |
| take any notice with that text for a clearing | anyone who typed the words would close a mayday, even one that had yet to be raised |
| let the notice's own signature serve as the clearing's | every clearing would carry a command's id and header, in a third variant on disk |
| **the notice's action holds the clearing's signature** | 64 B more on a rare command |

Whoever merges the notice now merges the clearing, and saves both in one batch. A `clear` event likewise clears the mayday that it names, as it did in release 0.2, unless
that has a later number. A typed notice with an expiry is no longer shown as a clearing.

### A disk that can't say what was cleared

Memory has a device's last 64 cleared ids. For any other, a failed read left a guess, and the guess was "open".

| option | why not |
| --- | --- |
| keep every cleared id, at 12 B each | exact, and less code. But it grows with the season, against promise 12 |
| keep runs of numbers | a device's own clearing takes the next number, so each is a run. Each start adds another |
| refuse the copy, and mark the list as stale | it could hide an open mayday |
| **list it, and mark the list as stale until the disk answers** | a cleared mayday can still show, but never in a current list |

The test showed three more faults of that kind, all only past 64.

- A clearing that came during the failure was dropped, so the mayday stayed open. One that is open in memory is now known not to be cleared, and
  needs no read. Any other clearing closes its mayday at once, and is counted and passed on when the disk answers.
- A failed scan of a device's clearings gave an empty list, so the link became level without them, and the neighbour on an old disk was current with a
  cleared mayday. The verdict now waits for the scan.
- With over 64 open, one failed read refused the whole list, and the text that stayed in memory was that of the lowest device id. So one flood
  hid every other caller. Each caller's newest now stays in memory, and the list leaves out what can't be read and says that it is stale.

### A move that one team-mate remembers

| option | why not |
| --- | --- |
| drop the mayday once `ic` places the caller elsewhere | the caller may be beside this device, and out of every crew's reach |
| have the crew sign the card, for a team-mate to hand back | 66 B on each link at each move of a caller. A card that came before the crew had the mayday would still be unsigned, so a fallback is needed anyway |
| have the caller write its present crew above the lost move | a cut-off unit may hold that move too, and then an old disk would undo it |
| **send the card to the caller, which knows its own by the tag** | one short message every 10 s, and only while there is doubt |

The caller takes the move back, just as it would from a unit that had remembered it, and every roster follows. Until then the device lists the mayday, and calls its list
stale. No timeout ends that: if the caller is never heard again, it lasts until the mayday is cleared. A captured device can replay only moves that were really made.

At first any such card made the list stale, and in swarm seed 150372 it stayed so for good: the caller's radio had been replaced, and its lost move was within the team.
The list is now stale only if the card alone puts the mayday on it. A radio that is known to be retired can confirm nothing, so it counts where the units have it.

The checker saw none of the three. It now requires that no current list ends with a stranger's mayday, and that none is open whose notice survives.

## Maydays that were late

Few of the swarm's scenarios have many maydays, so I took the 196 of seeds 150001 to 170000 that raise 150 or more. Five were late, against 0.3% of
all seeds, and in three of those a team-mate lacked part of a flood on a half-duplex link.

**Ages.** Whether a mayday's age was known was part of its hash, so after a restart each crossed every link again, whole. Ages now have records of
their own, as commands' do: one for each 32 numbers of a track. With 100 long maydays open and all but one node restarted, the division was still stale after 30 s. Now
every node is current and has every age by then.

My first hash for an open mayday was that of its bare id. That is also its share of the digest of cleared ones, so "open" and "cleared" compared as equal, and
an existing test caught it.

**Floods.** I printed every mayday that was put in a frame. On the way to a team-mate one takes 125 to 139 B, of which 66 are the crew's signature, so a frame of
204 B took just one, and each drew an acknowledgment. An emptied crew also passed all that it fetched to devices that had it already. These are means of ten seeds, with 300 open
in one team on half-duplex links:

| change | an emptied team-mate has them all | an emptied crew is current | that crew sends one device |
| --- | ---: | ---: | ---: |
| none | 40.5 s | 30.7 s | 83 kB |
| long frames for a backlog on the last hop | 31.7 s | 29.4 s | 76 kB |
| and a unit that has yet to compare its roster leaves a flood to the comparisons below it | 31.7 s | 27.2 s | 20 kB |

Leaving the signature off a flood would save more, but a team-mate could then not hand back what it had shown.

| of the 196 | late seeds | missed deadlines in 157605, 159322 and 165798 |
| --- | ---: | ---: |
| before | 5 | 68, 830 and 82 |
| with ages apart | 4 | 110, 578 and 81 |
| and both changes for floods | 3 | 29, 128 and 0 |

Five against three is within chance, and other changes to the node came between the rows. Of the three that are left, one has a bad link, one runs at 9.6 kbps, and in one a new radio fetches over 500 maydays through
a cut. The promises count 60 B and the text for each, which leaves no room for the signature.

## What it does not cover

Nothing limits how many maydays one device may have open. Each takes some tens of bytes of memory on the nodes that hold it, as
only 64 keep their text there. A list that is too long for a page gives each device's newest first, so a flood hides no one.

While its disk refuses writes, a node takes about 256 open maydays of one device. It notes the numbers of the rest, and marks its list as
stale until a comparison has brought them.

With no strike team in reach and no ring, a caller tells the other crews only of its newest 16 maydays. The rest of a flood is late there.

A device that floods maydays and also changes team every few seconds makes each new team fetch them all. Its other critical
events can then be late.
