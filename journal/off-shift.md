# Off shift

A commander who looks for the missing needs to know who is asleep in camp. The mark must change no order and no count, outlast lost disks, and cost nothing where it is not used.

| option | how far it got | verdict |
| --- | --- | --- |
| A capability | weighed | A radio on an empty disk would write over its real ones. |
| A reading | weighed | Telemetry's newest values end with each start. |
| A memo with no words | written, never compiled (`cae34ae3`) | Only the units above a device would know, so a division's rosters would differ. Memos are compared last, so a current roster could lack the mark. Each night would leave rows on disk. |
| A third register of the card, with a lineage | weighed | It could tell an old disk from a later write, for an estimated 20 to 30 B on a card that the whole division holds. |
| One number on the card | built | Chosen. |

The number is a version with two bits below it: on, off or unsure. The higher wins. What the holder has said in this start overrules any other disk, and a disk that never had a word takes its neighbours'.
Two disks that disagree in no known order give *unsure*, which counts as on shift and is told as a doubt. By its layout, a card that never had a duty is as it was.

## What the draft got wrong

The draft (`ca00352d`) passed its four tests, and was reverted because the rest had not been run. Finishing it found these.

| fault | how it was found | mend |
| --- | --- | --- |
| Its request stood in the middle of `Request`. That changed the saved hash of each later kind, by which a retry is known after an upgrade. | The test of released bytes failed. | It goes last. |
| A division went on marking a visitor who had left and gone on shift, since it no longer gets that card. | A new test failed. | A node marks only those whose cards it follows. |
| At one version, *off* beat *on*. A lost disk's held-up *off* could mark someone who had since gone on shift and fallen silent. | By reading. | *On* wins a tie, and a word on a disk that was found to be old leaps 256 versions. |
| One of two radios with one id or name marked both. | By reading. | Neither is marked. |

The last two have tests, which were not run against the draft.

One case remains. A disk may hold words that never left it, be replaced, and then be put back. If its count is higher than that of the disk between, its last word wins with no doubt. A lineage would tell.
The holder's page shows the mark, and the device is awaited either way.

## Checks

- All 1,296 stories of four steps (say on, say off, a ridge, a restart, an empty disk, an old disk) end in the last word, or in *unsure* after a lost disk. Those that lose the only copy of a word are skipped.
- The histories of 18 pinned scenarios are the same byte for byte before and after, so an incident that doesn't use it is as it was.
- The checker judges the mark in rosters. Eleven of those scenarios were also run with a change of shift every 2 s, and passed. The swarm draws none, and the checker does not judge a roll call's marks.

## What a whole shift's change costs

Each card goes to the whole division, ahead of telemetry. With 1,980 calls in a minute among 2,000 devices, every promise held. On private links an order's p99 rose from 482 to 559 ms, and on nets from 1,355 to 1,976,
where the longest rose from 7.8 to 24 s. Positions pay most: their p99 age was 50 s on links, where `division.toml` has 16. I had expected only rosters to lag. Each is one run, with no run of the same file without the calls.
A set of ids for each crew in place of a card for each device should cost far less, and has not been tried.
