# The promises that were weakened, and whether they can hold again

## The problem

A model listed the promises whose wording had grown weaker since release `ab17874`. This page takes those that bear on orders and roll calls. Each either holds again, or has two histories
that look the same to the node and need different answers. A few are neither: a design exists, and its cost is given.

## Those that hold again

| the weaker wording | what ended it |
| --- | --- |
| After a restart, `ic` and the issuer may doubt names that they had ruled out | [1723](bugs/1723-only-the-issuer-doubts-old-leavers.md): a stay is weighed once, and the names follow from the records |

## Those that no design can restore

| the weaker wording | one history | the other | so the node |
| --- | --- | --- | --- |
| An entry may have come after its expiry ([221](bugs/221-applied-after-slow-sync.md)) | The sync ends, the entry is shown, and the radio stops | The order ends during the sync, and the radio stops as that returns | keeps the entry, with `maybe_late`. A second commit has the same gap |
| A replacement obeys an overruled reassignment ([402](bugs/402-overruled-reassignment-returns.md)) | The old radio never moved | It moved, and only a cut-off team heard that | obeys, as promise 4 requires in the first, and asks once the news comes |
| A neighbour's unvouched copy is shown ([116](bugs/116-own-copy-vouches-for-itself.md)) | A mate has carried a standing evacuation to an emptied crew | The order was swept, and the mate's disk is old | shows it, with `unconfirmed` |
| An unheard unit with no devices counts as heard ([940](bugs/940-emptied-crew-passes-for-empty.md)) | Its relay has been packed up | It is cut off, with a newcomer | names it, under `partial` or `maybe_manned`. To stay `stale` would be for good in the first |
| "Everyone" is as of `targets_age_ms` ago ([701](bugs/701-whole-past-a-cut-off-crew.md)) | No one joins after a crew's last frame | A ridge falls just after that frame, and a radio joins behind it | says as of when it is whole |
| A cancellation may come with no order before it ([703](bugs/703-wiped-radio-confirms-unshown-cancellation.md)) | The radio never had the order | It showed the order, and then lost its disk with every receipt | shows the cancellation, with `maybe_unseen` |
| An inbox entry can change | | | changes only its doubts. Those of the rows above must end once the node knows better |
| A retry's repeat may have no `reason` | | | has none to give: the radio knows that it has had the first try, and each `reason` names a doubt |
| Keys have gaps after a lost disk ([2312](bugs/2312-retries-after-a-lost-disk.md)) | The key is new | Its only record is behind a ridge, or swept | takes the order, as an evacuation can't wait |

## Those that a design could restore

None of these was built.

| the weaker wording | why it stays |
| --- | --- |
| A new order's roll call waits only for who is where | It waits for every record that it shows, so no answer is weaker. [The muster](muster.md) has the list. To wait for the rest refused it for a minute on 6,000 devices |
| A `worst` may be only a bound ([120](bugs/120-old-gust-in-a-new-range.md)) | An exact one takes 2 to 3 bits for each value, on a link that has 7 for each event, and memory for every peak of an outage, against promise 12 |
| The record reads a wall clock | No decision, age or frame depends on it. Without it a line could not be dated across a restart |
| A radio carries its team's maydays, with no ages or newer position | Otherwise such a mayday would reach no one. A captured radio may not speak for another, so each position would need the caller's signature of 64 B. No signature can vouch for how long the carrier has held it |
| "Everyone" leaves out a newcomer whose link died before it had said so in full | It is an open bug, and [1700](bugs/1700-whole-before-a-newcomers-card.md) has the design |
