# The tree as signed records

## The problem

An incident was frozen at `init`. Played as a fire's first week, it failed on day 2, as a crew that arrived meant new keys on every radio.
[The tree was already a value](tree-as-a-value.md), but nothing changed it on a running node. Two posts must be able to change it with no election, while teams are behind ridges.

Unless a row says so, the losing options below were weighed by reading the code, and not built.

## What a record is

| option | why, or why not |
| --- | --- |
| A log for each post, like orders | A new node would need the history. A season has about 96,000 moves of crews |
| The whole tree, signed | About 630 kB late in a season, for every change. Two posts' trees don't merge |
| More kinds of amendment | Those go only where a device's card does, and are never superseded |
| A register for each unit, with a version vector | A post on an old disk counts again from a lower number, and its change then loses in silence |
| A register for each unit, whose changes name those that they had seen | **Chosen.** A lost disk is just a third writer. What is left beside the winner is exactly the conflict, so the alarm needs no state of its own |

A change names four generations, and takes the place of any that is older. That keeps the relation transitive and the record short. The price is that a loser raises no alarm once its rival has been followed by five more moves.

The tree is worked out afresh from the whole set at each change. That can't depend on the order of arrival, which a merge by difference would have had to prove.

## Ids

An id's range gives its tier, its code and a device's home crew, so a record that overtakes its unit is neither malformed nor damage. Such a unit counts as under the top until its addition comes.
Each post has 131,072 ids in each tier, and each start counts on from a random place. A hash of the name would have made a repeat after a lost disk give the same id, but every added unit would then be a run of its own in every advert.

## Two ends with different trees

The plan was a digest of the whole tree in the advert, with no link level until it matched. Then a new radio's first order would wait for every division's changes. Instead the comparison that was there takes each change in one of its sections:

| a change of | is compared with |
| --- | --- |
| the side's chain, its strike team, and all that were ever above those | the orders |
| its division | the roster |
| any other unit | the history, in a lower class |
| an added unit that has been retired elsewhere | nothing. It is sent in answer to a node that still offers the addition |

A section during which either end gained a change is compared again. Starting the round afresh was ruled out, as a new node gets hundreds of changes, and each would have cost four probes.

## Those who have yet to hear

A move and a retirement both need the word of those concerned. A signed record from each radio would be about 170 B, on every unit, for 192,000 radios in a season. So each change has an unsigned set of those who have saved it, as an order has receipts.

- To leave a retired radio on the roster until it confirms would have been simpler for roll calls. But one that is switched off behind a ridge would be counted all season. So it leaves at once, and evacuations list it.
- A radio that has saved its retirement still takes the orders that had listed it. Otherwise a crew that came out from behind a ridge could save its retirement first, and never see the evacuation that had waited for it.
- A signature counts if its unit was ever above. A node that lacks the move drops the order, and gets it again in the comparison that the move sets off.

## New units and stale pictures

A unit that was added after a node's start can hold nothing that its disk has lost. But a node on an old disk also hears of old additions after its start. The first idea was to count a unit as new if its parent and the top had been heard. On `ic` both always have. So each change carries a bound on its age, as an order does.

## Who dials

The lower end opens a link. A moved unit that loses its disk knows only its first parent. Having the parent dial too would have needed a rule for two handshakes at once. So the parent sends the signed changes, sealed and with no session, to a child that it does not hear. That also carries a post's new address.

## The search

`crates/node/src/replica/tree/model.rs` lets two posts move one crew among three teams and retire any of them, and delivers every record in every order.
With three changes and a lost disk it visits 965,545 worlds and 12,675 sets of records, in 25 s on a busy machine. Four changes had not ended after 14 minutes, and were stopped.

- It found that a founding unit under a retired parent raised no alarm.
- Its first failure was the model's own, which forgot that a retired radio is awaited by another list. But looking for that failure by hand turned up three orders of arrival in which a crew believed in a parent whose evacuations did not bind it.
  All came from a move that loses to a retirement, and sends the unit back with no record. A retired unit now stays where it was moved. For one that is sent back, every former parent binds until a post moves it again. The corrected model was not run on the old rule.

## What it costs

Five real processes of the full incident, one of each tier, ran once in the development profile on a busy machine, at 20 kbps with no loss. `ic` made 482 changes, which is a tenth of the units: 370 moves of crews, 16 retirements of teams and 96 additions.

| | `ic` | division | team | device |
| --- | ---: | ---: | ---: | ---: |
| private dirty memory before, KiB | 10,492 | 2,720 | 2,216 | 2,008 |
| after | 27,980 | 3,488 | 2,692 | 2,448 |
| processor time for each change, ms | 38 | 2.9 | 1.2 | 0.7 |

`ic` took 24 s to make them, and the device had the last 3 s later. Listing all 4,821 units then took the device to 3,044 KiB.
`ic`'s time most likely goes to recounting 40,000 devices at each change, which was not profiled. An order that comes meanwhile waits for one change. Recounting only the moved unit is the next step.
The nodes of one process share each record, so a simulated node keeps about 50 B for it by the sizes of the types. The full simulation was not measured.

## Wrong guesses

- A retired unit's changes were all taken for history. But a new node that lacks a founding crew's last move puts it back under its first team. Only an added unit can be forgotten.
- Only the units above a retired radio were told that it had saved that. A team whose former member was retired elsewhere then never released it, in 10 of 100 seeds.
- A unit that moved within its division made its new team stale for a comparison. No roster changes there, so that is now so only if the move may be older than the start.
- [1000](bugs/1000-change-that-changes-nothing-hangs.md), [1001](bugs/1001-unstarted-unit-blocks-the-all-clear.md), [1002](bugs/1002-reassigned-to-an-unknown-crew.md), [1003](bugs/1003-lost-disk-beside-an-added-crew.md), [1004](bugs/1004-retired-radio-stays-on.md), [1005](bugs/1005-records-overtake-the-tree.md) and [1006](bugs/1006-read-of-a-doubled-name.md).
