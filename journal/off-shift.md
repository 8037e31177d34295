# Off shift: two drafts, and neither is released

A commander who looks for the missing needs to know who is asleep in camp. The mark must change no order and no count, outlast lost disks, and cost nothing where it is not used.

| option | how far it got | verdict |
| --- | --- | --- |
| A capability | weighed | A radio on an empty disk would write over its real ones. |
| A reading | weighed | Telemetry's newest values end with each start. |
| A memo with no words | written, never compiled (`cae34ae3`) | Only the units above a device would know, so a division's rosters would differ. Memos are compared last, so a current roster could lack the mark. Each night would leave rows on disk. |
| A third register of the card, with a lineage | weighed | It could tell an old disk from a later write, for an estimated 20 to 30 B on a card that the whole division holds. |
| One number on the card | built, as "Draft off shift as a mark on a device's card" | The one to finish. |

The number is a version with two bits below it: on, off or unsure. The higher wins. What the holder has said in this start overrules any other disk, and a disk that never had a word takes its neighbours'.
Two disks that disagree in no known order give *unsure*, which counts as on shift and is told as a doubt. By its layout, a card that never had a duty is as it was.

Its four tests of whole nodes passed: a move and lost disks, a held roll call, a word given on an empty disk, and an old disk. It was reverted because the rest had not been run when the release closed to features.
Its command line, console and TAK parts are written and untested. It has no docs, the traces were not compared, and the cost of a whole shift's change was not measured.
