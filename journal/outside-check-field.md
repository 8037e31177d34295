# The field check

The [last outside check](outside-check-release.md) found bugs that the simulator had not, but its scripts were lost, so no one could repeat it on a fix.
This one is [kept](../audit/field/README.md), and that page lists the promises. A model wrote it from the requirements and the manual. It wrote none of the node, and read nothing in `crates/`.

**The check does not pass on nets.** In no run was a saved order or critical event lost from every node, or an order applied twice or falsely confirmed.

## Choices

| problem | chosen | why not the other way |
| --- | --- | --- |
| Posts give units new addresses during a run | A TUN device in a network namespace, to which every dialled address is routed | The audit's relay needs `--peer` for each unit, which overrides a post's word. It could not have shown a stranded device |
| Nets keep time | The air has its own process | The clients parse about 200 replies a second. On a machine with a load of 90 on 32 cores, the air was over 10 ms late 0.1% of the time, and 0.3% in the worst run |
| A lost disk leaves the truth open | A write is owed only while a disk that confirmed or showed it survives | Sparing issuers from lost disks would leave out the hardest cases |
| A retry can get a second id | Every text is unique, and the judge goes by it | Ids would count one write as two |

## Runs

Each run has about 95,000 calls and 0.6 to 1.1 million checks. Four at once took 8 minutes 38 s, with the judging.

| build | seed | `links` | `links-tree` | `nets` | `nets-tree` |
| --- | --- | --- | --- | --- | --- |
| `9f440dfe` | 1 | passed | D, E | A, C, late | B, D, H |
| `9f440dfe` | 2 | passed | D, E, J | | |
| `9f440dfe` | 3 | | D, E | | |
| before `be9dd4bc` | 4 | passed | D, E | late | A, D, F, H |
| `be9dd4bc` | 1, 2, 5 | | D, E | | |
| `e1b25fcf` | 1 | passed | F | passed | H |
| `f7256277` | 2 | passed | passed | late | H, I |
| `0e7f8641` | 1 | passed | passed | late | H |
| `d1b75ae5` | 3 | passed | passed | late | late |

Rates and second addresses are in the runs from `be9dd4bc` on, and changes of shift from `f7256277`. No find was traced to them.

| | find | state |
| --- | --- | --- |
| A | A crew's whole roll call lacked a newcomer for 8 s after their link was up | fixed in `7fb75bc1` |
| B | A single resource was stranded by its division's new address. Its mayday never reached `ic` | fixed: [1720](bugs/1720-child-stranded-by-a-new-address.md) |
| C | A message's receipt was wrong for good in another division | fixed: [1610](bugs/1610-receipt-in-another-division.md) |
| D | A single resource's list of orders lacked those inside its division, and was not `partial`. This was new | fixed by `e1b25fcf` |
| E | A roll call was `out_of_reach` for good once its target had moved away from the issuer, or was retired as gone. This was new | fixed in `15fe0716` |
| F | An emptied division never listed a message that its own record had | fixed: [1721](bugs/1721-emptied-relay-hides-a-message.md) |
| G | A team gave an order, moved, gained two crews and moved back. On `ic` alone, that roll call was `behind` for good. It came in two of three scripted runs, and again on `0e7f8641`, which is older than the fix. It was not seen in the four plans | fixed: [1702](bugs/1702-late-copies-for-good.md). The fix's author repeated the runs: [1705](bugs/1705-repeat-on-a-build-before-the-fix.md) |
| H | Nets had not settled two quiet minutes after changes to the tree | open: [1833](bugs/1833-nets-lag-after-a-move.md) |
| I | A message's receipt lacked two newcomers, and was not stale. This was new | open: [1834](bugs/1834-receipt-lacks-a-newcomer.md) |
| J | A crew with a sound link was called out of reach. This was new | open: [1835](bugs/1835-crew-briefly-out-of-reach.md) |

## Mistakes of the check

The table leaves out the failures that these caused.

- The first run of `links-tree` was void. Its shell ended while a node was paused, so the kernel hung up on the nodes. Each now has its own process group, and the same seed was run again.
- Before the check was first committed, one rule compared a read with later answers, and one expected a new radio to list the old one's events.
- A move 0.6 s after a quiet read made the judge fail a true roster. The next storm now waits 4 s.
- Two rules asked more than the manual does: of a list that says `whole_on`, and of a device that an area had bound while it had no fix. Both changes had a second reading.
- F was first reported as late, because a search for its words found them at the end of the run. They were in the record, and not in the list.

## The judge can fail

Its test plants wrong answers in a real record, one at a time, and breaks each of the 72 rules.

## On `c94cbeba`, after the first fixes of nets

Seed 11 ran once, with about 375,000 calls and 219 faults in all. `links`, `nets` and `nets-tree` passed.

`links-tree` failed "an area spares those well outside", in 1 of 57 checks. That radio's disk was unwritable from 275.7 to 276.7 s, it refused its fixes, and its inbox had the order at 276.9 s.
That is what [2007](bugs/2007-full-disk-spares-a-radio.md)'s fix means it to do, so `_lacked_a_fix` was out of date ([2380](bugs/2380-field-check-and-a-refused-fix.md)).

## Five fresh seeds on `10142a9f`

Seeds 2381 to 2385 each ran once, on the two plans with links. `links` passed all five, and `links-tree` four.
On seed 2382 it was late in 59 of 730 checks that a roll call becomes whole. The three that we read were of a crew that was `behind` for 3 s on a sound link ([1835](bugs/1835-crew-briefly-out-of-reach.md)). No rule of safety failed.
