# Faults before the shift

## The problem

A flat battery, a dead buzzer or a radio on an old build was found when it missed an order. The last showed only as absent, and every build said 0.2.0.

A post already holds presence, fixes and batteries. A modem, an alarm, a disk, a link's losses and a refused handshake are seen by one machine alone.

## Getting those to the post

| option | why not |
| --- | --- |
| List them only on the machine that has them | Nobody logs in to 200 radios |
| A reading, or a register on the device's card | Relays have neither. A reading is in the catalogue, which is in every folder's fingerprint, and a card is signed into every roster digest of its division |
| A message or a critical event for each change | They are kept for good and sound on consoles, and a flapping link would flood both. A lost "mended" leaves a fault standing |
| Ask down the tree when someone reads | It needs a wait, and an answer for those who stay silent |
| A field of the advert | It adds a byte to every advert on every net, with or without a fault |
| **A report that lasts as long as its link's session** | Chosen |

Each node tells its upstream the faults of its side, as a set of ids for each kind, when that changes. Nothing is saved, so nothing needs a migration, a comparison or a sweep.
A fault ends when its machine stops saying so or is lost, and a lost machine is listed as absent. With no fault nothing is sent, and only the daemon finds faults, so no simulation changed.

The first version sent them only upstream, on the guess that the posts are each other's upstreams. The deputy hangs below `ic`, and said "no faults". They now also go down any link that leads to a post.

A report has 200 B of ids at most, and then its link rests for 2 s, and 0.3 s for each run of ids. A unit that must leave some out names itself as `unlisted`.

Anyone can claim another wire format, as such a node has no session. So the claim is shown only for a node that is absent.

With 40,000 devices, all absent, the list took about 0.55 s to read, on a machine with four times as much work as cores. It is built a slice at a time, so no order waits for it.

## The version

A build script in the command's own crate names the commit, so a commit rebuilds that crate and no other. It also watches the sources, and adds "with changes".
`git archive` fills the commit in by `export-subst`. A copy that lies inside another project's repository says `unknown`, and not that project's commit.

## The link for a phone

`console --qr` refuses a node that listens on loopback alone. A code that no phone can open would be found out only on the line.
