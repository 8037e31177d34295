# A roll call that waits only for what it needs

## The problem

An order that `ic` gave just after a start had its receipts in about a second. Its roll call was refused for 12 s on 120 devices, and for a minute on 6,000. One flag, `ready`, gated every read.
It waits until every link is level, which is mostly a wait for copies of lower units' orders, for capabilities, and for the ages of old commands. A new order's roll call shows none of those.

## What such a roll call rests on

| it reports | from | can a disk have lost that? |
| --- | --- | --- |
| who has applied or answered, and a cancellation | records that are younger than the order | no, as they are younger than this start |
| who is a target | moves, enrolments, revocations and changes to the tree | yes |
| the receipts and the end of an earlier try with the same key | the issuer's earlier commands | yes |
| who is present, and where | presence, and positions with their ages | they are never taken from a disk as fresh |

The third row was missed at first. A client that repeats an order after a lost disk gets a new command, and its roll call joins that of the lost one, where someone may have said "unable".

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Answer at once, marked `stale` | `stale=ok` does that already, and command can't tell who is missing |
| A second word, given once the roster's section is level | That section has every capability and mayday too. It takes four or more round trips, and on an empty disk all of a division's cards |
| The roster's digest in a division's summary | It covers capabilities, and not the tree. Only divisions send summaries up |
| Let each crew's receipt stand for its cards | It does so only for cards that are queued, and a new session has lost its queue |
| **The neighbour's word at once, with a digest of rows two and three** | One round trip, beside the order's own, whatever the comparison is doing |

## How it works

A post, division or team that gives an order before it has heard everyone sets a flag in its adverts. Each neighbour then adds the word that it would give if the link were level, with the digest.
If the issuer's digest is the same, it has all that the word vouches for. The usual rules on whose word counts for which units apply unchanged, as the same function weighs both kinds.
The units are kept in a second `Heard`, which only this start's orders use. An order with a known twin uses the first.

The word on who has caught up comes the same way, so the roll call is not `partial` either, and `--wait` ends. It grows only with a matching digest, and shrinks at once.
Watermarks are untouched: they still wait until the link is level and owes no card.

No node passes such a word on. That was designed, and dropped, as each relay would have needed a digest for each issuer. So when a division starts with `ic`, `ic` waits until the division has its teams' records.

## When the digests differ

We had guessed that they would mostly match. But a division has two moves in a usual outage of 20 s, so they mostly differ, and the comparison took 2 to 4 s to find those cards.
So a neighbour that is asked sends its latest moves unasked, as urgently as receipts, and older ones for as long as the issuer says that the digests differ.

The first version counted how many it had sent. A trace showed that a move made meanwhile took a counted place, and then waited 2.7 s behind the comparison's probes. It now keeps the span of their times.

On a whole division those cards still took 2 to 3 s. We guessed that `ic` saves cards lazily and had lost more of them, but it saves within a second. A trace showed them arriving one or two at a time.
Presence and the advert, which rode on every frame, leave little room, and urgent frames take turns with the comparison. So the advert now rides on four frames only, and the cards get long frames,
take no turns, and are repeated with the receipts. Those four were built together. The riding advert had also taken up to a fifth of a fading link in `once-failed/8529`.

## Measured

These are the p99 of `confirmed_ms` in seconds, in the simulator, for an evacuation that is given 1 s after a start on the node's own disk, which ends 20 s off. Each small run has three such starts, on 120 devices that
move as often in all as whole divisions do. Two figures are seeds 1 and 2. The harness tries a refused read again after a second, so 3.0 means that the proof came after between 2 and 3 s.

| | before | the digest alone | and the latest moves | and those made meanwhile |
| --- | ---: | ---: | ---: | ---: |
| `ic`, with one division on a full uplink | 12.0 | 5.0 | 3.0, 5.0 | |
| `ic`, with three divisions | 12.0 | 4.0 | 2.0, 2.0 | |
| the same with a deputy | 10.0 | 2.0 | 1.0, 1.2 | |
| a division, with its own order | 9.0 | 2.0 | 2.0, 2.0 | |
| `ic-restarts.toml`, cut to 90 s and with its order at 1 s: 6,000 devices | | | 6.0 | 3.015 |

The whole of that file took 46 to 59 s at `ab17874`. The last two columns also have the comparison's own changes of the same day, so only the digest's gain is known alone.
The last four changes to frames have not been timed. Nor has an empty disk.

## Costs

Each advert is 1 B longer. While a muster lasts, each advert is sent up to four times. A digest looks at each card of a division, whenever either end makes its adverts.

## What is left

- The roll call of an order from before the start waits until the node is ready, as its receipts may have been lost.
- If a child unit or the parent is out of reach, the roll call is refused for the usual 15 s, and is then stale.
- A crew asks no one. It hears of its devices by comparisons alone.
- The roster, the summaries and the list of commands still share one flag, as promise 13 speaks of one picture.

## Two drafts that were not built

Two other delays of a bad day have drafts in the history, which were never compiled or timed.

- "Draft an evacuation's way past a backlog". The evacuation goes first, and then the headers of the earlier commands, at about 8 B each. Each relay turns those into gaps for everyone else.
  One gap for them all would be shorter, but is of no use to a team that any of them concerns. A risk is that a device whose own notice is over 40 s behind takes the evacuation as a repeat.
- "Draft a division's fast way up by its own ring". Custody uses the next unit in the ring where the parent has no standby. It diverts each new record at once while the uplink is failing, and counts a parent that is heard but acknowledges nothing as failing.

## Tests

`roll_calls::new_orders` has a case for each kind of record in the digest, on old and empty disks, and `current` draws random histories. The planted bug `take-an-early-word-unproved` takes any digest.
[The model check](model-check.md) has no reads, so it says nothing of when one is current. What it checks of promise 13 is unchanged.
