# Catching up on all tiers at once

## The problem

A start could stay stale for over 60 s ([K23](bugs/K23-large-incident-under-faults.md), [K25](bugs/K25-slow-catching-up.md)), and the pinned scenarios 8529, 33312 and 81305 passed by a hair.
We printed every item that each node received, counted each link's bytes by kind, and printed each second what a link was waiting for.

| what the traces showed | where |
| --- | --- |
| The first probe left 14 s after the session opened. It waited for the acknowledgment of an advert that kept changing | whole restart |
| Each tier began to compare only when the one above had ended | whole restart |
| A verdict came up to 10 s after its records, as it waited for their acknowledgment | whole restart |
| A lost advert took 9 s to go again. Each summary put the next copy off by a third of a round trip | whole restart |
| Old orders crossed three or four times each, and were up to half of a link's bytes | 8529, 33312, lost disks |
| A unit left its first detour after 2 s, as the advert that would have kept it there had not come | failing uplink |
| A detour finished a round of 29 s before it looked at its new side | failing uplink |
| An emptied division took 51 s to get 27 kB of cards from `ic`, and sent them to teams that had them | lost disks |
| A division that had stood in for `ic` sent it the other divisions' cards | `ic` restarts |

*Whole restart* and *failing uplink* are the two scenarios of K25, and *lost disks* is K23's.

## The design

**Every link compares from its first frame.** A probe names the advert by which it is to be answered, and the upper node holds it until it has that.
An upper node that has not caught up gives *early* verdicts. Those move records but prove nothing, and it holds back standing orders and open maydays, which may have ended.
Once it has caught up it sends a *mark*, which is one digest of the section. A match ends the section with no round trip, so the news goes down at one trip for each tier.
After a mismatch the section is compared again, while the mark can still come to match.

Marks leave out receipts, which change too often, and go behind any that are queued. Because a digest is the proof, any push may be skipped while a mark is owed. That made the rest simple:

- An emptied division or team waits 3 s before it asks above for a long roster. Each child that has a disk sends one slice.
- It passes cards on only to children that are empty too, and now passes a flood of maydays to those as well.
- A unit that carries another's roster does not queue it for its own upstream, and a new upstream inherits no long roster. Cards of devices that have moved always go.

**A verdict rides on the frame that has the last of its records.** It then vouches for them with no acknowledgment.

## Each step's gain

Each row is one build, with all the rows above it. A cell has the mean seconds until the slowest restarted node was current, and the late runs. With 8 or 12 seeds, 5 s or two runs is chance.
The machine was too busy to build each small change alone, so some rows have several. Other parts changed between builds too.

| build | failing uplink | whole restart: its cold start | 33312 | 8529 | 81305 |
| --- | --- | ---: | --- | --- | --- |
| `fb8f5ff4` | 125, 11 of 12 | 92 | 53, 3 of 12 | 52, 3 of 12 | 2 of 12 |
| first frame, early verdicts and marks | 120, 10 of 12 | 60 | 45, 2 of 12 | 50, 2 of 12 | 2 of 12 |
| no copies of old orders | 99, 8 of 12 | | 49, 2 of 12 | 52, 1 of 12 | |
| slices; the first detour is kept; ages are asked for at once; a dense range skips a split | 80, 4 of 8 | 57 | | | |
| riding verdicts | 67, 2 of 8 | 57 | | | |
| adverts go again on time; fewer summaries while catching up | 72, 4 of 8 | 49 | 43, 0 of 8 | 56, 2 of 8 | 1 of 8 |
| no copies of new notices while comparing; a grown side is compared at once | | | | 57, 2 of 8 | |
| no routine round ahead of our word; receipts pass a queued roster | 43, 0 of 60 | 50 | | | |

| one seed each | before | after |
| --- | ---: | ---: |
| lost disks, 4,000 devices: until the last node is current | 71 s | 43 s |
| the same with 720 devices at 9.6 kbps | 25 s | 21 s |
| there, cards from `ic` to the emptied division | 4,813 B | 910 B |
| and from it to a team that had them | 4,879 B | 44 B |
| `ic` off for 20 s, 648 devices at 9.6 kbps: until it is current | 19 s | 7 s |
| there, cards from the division that stood in | 4,375 B | 649 B |

## Four more, from the pinned draws

Later redraws made each of the three pinned scenarios late in turn. Each trace showed a waste, which is gone. Those draws then passed, but no change here was measured over other seeds.

| draw | waste | cure |
| --- | --- | --- |
| 33312 | After a detour of 5 s, `ic` went on sending the carrier that division's backlog | Answers for a unit that has left the side are withdrawn |
| 8529 | Copies of notices resumed before a crew's word had gone | They wait for that word. By itself this did not mend the draw |
| 8529 | A second comparison put 4 kB of probes ahead of the records that the word waited for | It lets the first word go first, for up to 20 s |
| 81305 | Summaries took two fifths of the links down to crews that had not given their word | They go 16 s less often until then |

Scenario 31 then showed a needless repeat, 0.15 s before the order's age came. A device now waits afresh once any ages of that stream arrive.

## What failed, and our wrong guesses

- **8529 has no more slack.** We expected the copies of orders to be its cause. Its half-duplex links fade for up to 14 s, and carry about 60 kB a minute, much of it live traffic. Cards change 1.5 times a second, so most of its marks fail.
- We expected the tiers' waiting to explain the failing uplink. It was mostly the routing, and the detour's own rounds.
- Keeping the archive from leading a frame did nothing for a device's standing order behind 100 cancelled ones, as their words ride on other frames. The crew now answers the probe of history after the cancellations.
- Putting off routine rounds until our word had gone also put off the round after a change to the tree, which that word waits for. Four tests of moves failed. Only a level link now puts a round off.
- A fence in place of the mark was only weighed. It needs every skipped push to be remembered, and proves nothing.

## Cost, and what is left

A probe has 2 B more and a verdict 1 B, but a range that runs to the end takes 9 B less. An emptied unit asks for the roster 3 s later. A lost copy of an old notice is made good after 400 ms or more.

Cards are not packed any further. An emptied crew still gets 27 kB over one link, as a device can't vouch for another's card. A temporary root is still sent each division's roster once.
It may become the way to an emptied `ic`, and passes on those divisions' word, which must have their cards behind it. A comparison that changes upstream keeps the records that have crossed, but not its ranges.
