# The main job on private links, on bad days

## The problem

Evacuations are given when things fail, and that was when they were slowest. A roll call waited a quarter of a minute if a division's uplink failed.
An order waited as long below an emptied division, and longer behind a radio's own notices or their cancellations.

Figures are simulated p99s in ms. "Before" is `389950af`. Each change was measured by itself on seed 91001, with a switch that has since been removed.
One seed can't tell differences of a fifth from chance, as a p99 here is often one order.

## Receipts go a second way when the first is in doubt

[Custody](custody.md) already sent what it held to the standby link, but only after 500 ms of silence and then a tick, and a division with no deputy had no standby. Now:

- A division's second way is its ring. It passes on only its own side's records, or every division would get all receipts whenever `ic` died.
- Receipts go when their acknowledgment is 200 ms overdue, even if the relay is still heard. Custody is looked at every 100 ms while they are new.
- If only a spare link has brought an evacuation for 200 ms, its receipts go back by that link.

These have 216 devices in three divisions. Every column but the first has the look every 100 ms.

| confirmed | before | ring | overdue | back by the order's way | all |
| --- | ---: | ---: | ---: | ---: | ---: |
| a division's uplink fails | 14,163 | 1,160 | | 950 | 1,978; on three more seeds 978 to 1,294 |
| a mayday, meanwhile | 4,235 | 913 | | 4,244 | 2,014; 742 to 1,845 |
| it fails upward only | 16,233 | | | | 1,134 |
| a division dies | 1,910 | | 708 | 849 | 776 |
| a team's relay dies | 1,641 | | 918 | 925 | 1,006 |

`uplink-fails` itself gave 1,123 on seed 91002. For one failure, the third rule adds nothing to the other two. It stays for two failed uplinks side by side, where only the order knows a way that works.

**The cost.** With an order every 1.7 s to 900 devices, a team's links carried 6% more upward, and a division's 2%. Confirmation was 842 against 857, and positions were unchanged.

**What failed.**

| tried | result |
| --- | --- |
| the same rules with no wait of 200 ms | 34% more air at a team, and a calm day's confirmation of 853. A crew's own receipt left before the parent's copy of the order had had a chance to come |
| crews always sending both ways too | 20% more air at a crew, and 873 |
| watching the ring link, as a standby link is watched | two divisions repeated each other's word of who is present, so a lost team's radios were not counted as absent. A test of the API caught it |

I had hoped for one rule, "back by every way that brought the order", in place of custody's. It was not built: an order to everyone comes from both sides of the ring, so each uplink would carry three divisions' receipts.
Maydays need custody anyway. So a device's second copy, and the link to a deputy that is the issuer, are still cases of their own.

### Crews' receipts

A roll call is whole only with each crew's receipt, which says that its newcomers' cards have come ahead. Cards take no spare link.

| option | why not |
| --- | --- |
| send the cards too | hundreds for a division, through a neighbour that does not keep them |
| send the receipt if all its members have confirmed | one dead radio stops it |
| a digest of who is in the crew | a radio that comes home looks like one that never left, to a division that holds neither card |
| **a digest of the cards of those who have joined** | five bytes for each such crew, and none for the others |

The first node that holds the same cards takes the digest for the receipt. A crew that a radio has left since the issue waits for the detour, as that radio may be in a crew which had answered already.

## Late receipts, and new ones among them

| | before | an evacuation's stay urgent | a new evacuation's go first | both |
| --- | ---: | ---: | ---: | ---: |
| from a heal to the deputy, for three of four divisions | 6,446 | | | 2,596; on three more seeds 2,406 to 3,607 |
| confirmed, as a dead division returns to 40 old orders and its maydays | 2,778 | 3,993 | 1,491 | 1,024 |

The first row's "before" has the two switched off, and its poll adds up to a second. Alone, the first change makes a new order's roll call worse, so they belong together. "Both" also has the second way.

## A calm day

A frame took the first 40 runs of receipts that were owed, and repeated them until they were acknowledged. It now takes the 40 that confirm the most.
For 2,000 devices, confirmation fell from 1,189 to 947, with the same air. The floor is 770.

All of `division` then gave 548 and 515 in the inbox, and 944 and **1,156** confirmed, on seeds 91002 and 91003. The miss of 950 was not traced. Positions were **17,030** and **17,871** old, against a goal of 15,000, which was missed before too.

## An evacuation passes any backlog

The inbox keeps the order of issue by itself, so a link need not. If more than two frames are ahead, these go first, in this order:

1. A new evacuation, with a gap for what it passes, and again until it is acknowledged.
2. The three commands before it.
3. Older evacuations.
4. Cancellations of evacuations.

A radio that still lacks an earlier command lists the evacuation under `alerts`, until its entry's turn.

| | before | after, on seeds 91002 to 91004 | goal |
| --- | ---: | ---: | ---: |
| `others-notices`, in the inbox | 1,053 | 410 to 465 | 800 |
| `old-shift`, below the emptied division | 14,157 | **971 to 1,433** | 800 |
| `own-backlog`, behind 300 cancellations | 19,126 | 760 to **1,410** | 800 |
| `own-backlog`, alerted behind 300 notices | 26,050 | 696 to **1,040** | 800 |
| the same, in the inbox | 26,050 | 25,501 to 27,486 | |

With the first rule alone, the 300 notices took 26,478 against 25,633. The misses were not traced. `old-shift` gives its first order one second after the division starts, while its sessions are opening.
`own-backlog` has one division and a hundred samples, so its p99 is the second worst.

**Two wrong guesses.** I first let only the evacuation pass. Its cancellation then waited 20 s behind the notices, and the order entered the inbox just ahead of it.
And on one seed of `old-shift` the entry took 11 s, though the alert came in half a second. One new notice was behind 150 old ones, and the gap named too many targets to be of use. That gave the second rule.

Links that cross a net are unchanged.

## Built, and not taken

Neither patch has been through the suites. Each has one seed.

**[Comparing a crowd once](bad-days-compare-once.patch).** When a division dies, its teams come to the standby one by one. Each sets off a comparison, and the first searches for all the others' tracks.
This is for two divisions of 600 devices, on uplinks of 7 kbps.

| | a position's age | confirmed | a mayday |
| --- | ---: | ---: | ---: |
| today | 97,545 | 5,591 | 1,791 |
| tracks are not compared while they are being introduced | 84,880 | 3,860 | 1,791 |
| and any side that grows is compared only once it has been still for 2 s | 72,204 | 2,720 | 2,303 |
| the patch, which waits so only while a crowd is being introduced | 83,826 | 3,570 | 1,791 |

So the patch's condition throws the second gain away, probably as the teams attach before their tracks come. I had added it to keep a guest from waiting 2 s for its orders. A condition on the tier may do better. Its unit test has not been run.

A first entry takes 15 to 16 bytes against the usual 4.5, and those then fill the uplink. Coding it against the state that the post has saved was not built. The sender does not know that state, so it must still send
the track's worst readings and when they came. I expect about 9 bytes. [K23](bugs/K23-large-incident-under-faults.md) stays open.

**[Probing while a mayday is unconfirmed](bad-days-mayday-probes.patch).** A relay that dies with a mayday is noticed only when the confirmation is 1.5 s late. With probes, `relay-dies` fell from 2,402 to 1,848 for 1% more air at the division. The goal is 1,500.

## The swarm

On seeds 9100001 to 9100160, `389950af` had none wrong and four late. `5944bdea`, which has other changes too, had none wrong, and three of those four late. That is too few seeds to compare rates.

Six seeds had been late at `431e3c65`. Each gives the same verdict at `389950af` and at `5944bdea`.

| seed | what happens |
| --- | --- |
| 110001170, 110001198 | Every promise holds on both. That may be the draw. |
| 110001081 | A team's uplink has been in a fade for 11 s at the moment of the check, so its roll calls are rightly `partial`. The checker knows nothing of fades. |
| 110001266 | A radio carries a notice of `ic` into a crew that is cut off. The three earlier ones come a minute later, and can then only be repeats. The checker calls them needless. No design that shows the carried notice could do otherwise. |
| 110001070 | Two replacement radios get a message up to 65 s after they start, though their crew had it. Their team's uplink, by which their enrolments come, is flooded. I did not confirm that as the cause. |
| 110000512 | About 285 critical events are held through a pause of all teams, on half-duplex links with 600 ms of delay and fades. In five redraws they took 83 to 124 s before, and 71 to 124 s after. It is of the kind of [K25](bugs/K25-slow-catching-up.md), and was not traced further. |
