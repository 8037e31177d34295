# A comparison on a net takes one round trip

## The problem

Newcomers to a net missed their minute: a team's new relay ([3342](bugs/3342-new-relay-has-little-slack.md)), an added team ([3400](bugs/3400-a-shift-change-on-nets-is-late.md)),
a crew's relay that returns ([1550](bugs/1550-nets-that-do-not-recover.md)) and crews after a move ([1833](bugs/1833-nets-lag-after-a-move.md)). I logged every transmission, every item that was read, and every step of each comparison.

| where the seconds went | evidence |
| --- | --- |
| A search splits a range in each round trip, and a station's turns are 3 to 8 s apart. | A device that lacked two cards and two maydays took four round trips and 25 s after its first verdict. |
| A search chases records that are on their way. | An added crew searched its roster from 78 to 108 s, in about ten trips. It found little that was not already queued. |
| Each change to the tree began the roster's comparison again, even if units had only left. | Four passes in one crew's first comparison, and three in each of its devices'. |
| Other teams' cards were searched and then sent by whole ranges. | 344 cards and 9 s of air for three that had changed. |
| One new card of another team waited 15 s for a batch, and the search was begun again for it. | A verdict on a probe of 71 s came at 86 s. |
| A new relay's children found out that they had the wrong key one by one. | A letter, a reset, a hello and a proof came before the first good hello: 7 s at 9.6 kbps. |
| A radio that left during its crew's start was awaited until its link died. | The relay was ready 40 s after its last radio was level, and in one run not in two minutes. |
| A node says that it has saved a change only while that change's row is saved, and each other node's word made it unsaved again. | Five retired radios were switched off before they had confirmed. |
| A new relay sent each child all the orders that it had just learned itself. | The same 20 orders were broadcast seven times to radios that had them. |
| A crew's addresses went ahead of its first readings. | 460 B beside 800 B, for each crew. |

## The design

I was asked to put a newcomer's *stock* in its first letter: the numbers that it holds of each stream. That covers only orders, and most of the trips were for cards, maydays, enrolments and receipts.
A **list** covers every kind of record, and keeps the rules of a leaf probe, on which `ready` already rests. It has a print of 10.5 bits for each place, so 100 cards take 160 B in one frame.
The upper node sends all that the list lacks, and its verdict has a bit for each print that it lacks itself.

Two prints are alike for one difference in 500. So the verdict has a 32-bit digest of the places that seemed to agree, and the lower node lists again if that is not its own. For that reason the upper node
takes no list as word that a record has been *given*: a false match would then have kept an order from the second answer too.

| other option | why not |
| --- | --- |
| a BCH sketch of the difference | 58 B whatever the size, but it fails past about ten differences, which newcomers have, and it needs roots of polynomials to tell the lower node what to push |
| the caller broadcasts its list | one for all, but stations come at different times and each holds its own receipts |
| hold a probe until the upper node has caught up, with no mark | the list is then 20 s old, and all that was pushed meanwhile goes again |
| prints of 17 bits | a team's roster took two frames, and both arrive in only half of all turns |

Private links still search, as a round trip there costs less than the bytes. They send what they sent before, but for a prompter save of a change to the tree.

## What each change gained

**Lists alone gained nothing that I could measure.** On the same seeds the relay kept its promises on 1 of 3 against 0, the returning head on 1 of 4 against 1, and the shift change on 0 of 2 against 0.
Each pass was quicker, and the other causes then took the time. I had expected most of the gain here.

The other changes were measured in groups, as the machine was overloaded and one run of the relay or the shift change takes a minute. The figure is the seconds from the last node's `ready` to the end of the run, so more is better.

| | shift change, seed 1 | new relay, seeds 2 and 3 | returning head, seeds 1 to 10 |
| --- | --- | --- | --- |
| before | 63, late | 7 and 24, both late | |
| lists of 17 bits | 44, late | 23, kept, and 14 | |
| lists of 10.5 bits | | | 59, 3 kept |
| and the announcement, no pass for a shrinking division, readings after probes, no recent orders | 63, late | 16 and 20, both late | |
| and cards that skip the batch, a prompt save, leavers, verdicts on any broadcast, shared words of who has saved | 74, **kept** | 23, kept, and 25 | 69, 6 kept |

Leaving out one change moved the last column by no more than the seeds do: 65 with recent orders, and 70 without verdicts on short broadcasts.

These are on `99eb7760`, which also has [the changes to turns](net-deadlines.md), with seeds 9101 to 9103. None of those was used while I worked.

| scenario | promises kept | also |
| --- | --- | --- |
| a shift change | 2 of 3, against none | evacuations are applied in 1.2 to 2.6 s and confirmed in 2.9 to 3.9 s, at the 99th percentile |
| a crew of ten joins another division | 3 of 3 | its last radio is level 40, 13 and 28 s after its move. It has the other teams' cards only after 78 to 114 s, which was not traced |

Turns for the radios that a reassignment brings, a latecomer's joining of a transfer, and one signature for an added unit's enrolments were not built.

## What failed

| idea | finding |
| --- | --- |
| a turn with a probe or a word holds only that, twice | the relay kept its promises on 0 of 5 seeds, and readings were missing at the check. That net lacks air, not copies |
| devices that owe only their last word go first | 69 s with it and without |
| summaries wait while a verdict does | 69 s against 67 |
| an old evacuation's roll call gets only every other round | 8 of 20 draws of [3004's scenario](bugs/3004-120000249.toml) passed, against 7 |
