# Whom an evacuation follows

## The problem

A move on paper takes no one off the ground, so an evacuation must follow a crew that is moved before its radios have it. The hard case is an issuer that is cut off: it hears of the move late, and may never have known who was in the crew.

Each node used to decide that as records arrived. It asked the crews that had gone, weighed each radio by times that only memory held, and wrote its verdict into the receipts. The result depended on the order of arrival,
so each new order of events was a new bug. Ten had been patched one by one, and [2840](bugs/2840-burnt-issuer-forgets-a-moved-crew.md), [2841](bugs/2841-crew-moved-twice-drops-out.md), [3001](bugs/3001-list-forgets-a-moved-newcomer.md),
[3002](bugs/3002-named-newcomer-is-left.md) and [3003](bugs/3003-post-is-whole-before-the-lists.md) were still false all-clears.

## The rule

A crew signs a departure as it saves a move. An evacuation signs the departures from its target that its issuer knew. It binds the crews that are still there, and the radios of every other such departure.
The record that ends the wait for a crew is the one that names its radios, so nothing can arrive between the two. The rule is 12 lines of `crates/incident/src/topology/following.rs`, and messages use it too.

## Options

| question | option | why it was taken or not |
| --- | --- | --- |
| How does an order find a moved crew? | Send every evacuation everywhere | It mends routing, and the bugs were in binding. If 20 divisions each evacuate 40 teams, every link carries 152 kB, by estimate. |
| | Have every crew answer every order | One team behind a ridge would keep every roll call `partial`. |
| | **Derive it from departures** | It deleted the asking of crews, the weighing by times, `outgrown` and `give_old_orders`. |
| Who may say that an order is later than a departure? | No one | An issuer on an empty disk would evacuate every crew that had ever left it. |
| | Only the crew | That was the plan. But a crew that is off for the night would stay `pending`, and a radio that had moved on to a third crew would take the order before its old crew saw it. |
| | **Any unit that had the departure before the order's earliest time** | It is the same proof by another clock, and no more code. A post gives it before it passes the order on. No times travel. |
| Where does that proof go? | In the departure | Each would be broadcast to the whole incident, and would outlive its order. |
| | A set of crews in the receipts | A crew that came back and left again would be spared for its second departure too. |
| | **A set of 31-bit hashes of departures in the receipts** | It goes only to the roll call and to those radios, and is swept with the order. Two of 200 departures from one unit collide once in 100,000 such sets. |
| Does an order follow a radio that had it already? | Yes | It is the purer rule. But the usual day is to evacuate a division and then move its crews, and each would show that order as standing for good. |
| | The crew records who had it | That races with the departure, so the new division would fetch each old order. |
| | **No. A radio that takes it by following says so** | One receipt, in the same batch as its confirmation. The usual day costs no air. |
| Who adds a radio that was enrolled unknown to the crew? | Each node, from the enrolment | The issuer's division no longer gets that crew's enrolments. |
| | **A post or the crew, in a further departure** | Binding then needs no enrolment, and messages get it for nothing. |

## What the rule alone does not cover

Three kinds of radio are recorded as followed by a node that holds the roll call, each on a proof (`sync/listed/following.rs`).

- **A crew that has gone home** is named by no order, or a season's would add up at 7 B each. So an unnamed one shows nothing. Its radios are followed if the issuer listed them, or if they were retired after the order.
- **An earlier release** named no departures. Its orders follow a converted departure if the crew has not answered, and it had been asked or the issuer had listed one of its radios.
- **A radio that moved into the crew** may never have been heard by it. [Its card says](unheard-radios.md) which departures it belongs to. At first we asked for proofs by time, which a restart loses.

## Wrong guesses

- We took it that only a departure can take a crew out of a unit. Its *next* move does too, if the post knew the departure, and that move can arrive first. The issuer then showed the radios as `left` for about 1 s, in 6 of 400 random scenarios.
  To wait for the departure of every earlier move would wait for ever, as a crew may skip a move and old disks have lost theirs. So a listed radio that has gone with no departure stays `pending` only until the node has caught up with the posts.
- We took it that `outgrown` would simply fall away. A post that has not heard of a departure names the old parent in its next move, which put the crew back under it. The tree now drops a parent that the unit has saved leaving (`Overlay::had_left`).
- A trial guessed the units left from the tree, and broke two tests. A departure lists them. It must also list the units that it stays in, or no node can tell whether a division's order to one team had bound the crew.
- The first tests of 3002, 3003 and 2843 passed without the fix. They cut off the issuer together with the units below it, which then had the order all along.
- A post holds a season's departures, and the rule is asked for each link and each radio. So each order's answer is kept until the tree or its inputs change.

## The search

`replica/commands/followed/model.rs` takes every history of up to three moves of a crew and its team, by a post that hears of departures and by one that does not. For each it takes 13 kinds of order, each point at which the issuer was cut off,
and each set of the records that a node can hold, reached in every order. That is 20,002 sets. It found two things.

- A crew that joins a team in the middle of that team's move is under the old division on paper, and leaves it with no departure. It was never there, so the search leaves that history out.
- A crew that moves from a division into a team which has already left that division is under both for a moment, by two chains. That division's order to that team then follows it. The error is on the safe side, and the departure can't tell it from a crew that was there.

## What it costs

An order to everyone names no departure. Any other evacuation carries about 7 B for each of up to 16, which is 4 ms a hop each by calculation. At first it named them all, and [took 30 s with 640](bugs/3282-evacuations-grow-with-every-move.md).
A radio that was outside an area goes on judging that order after its crew has moved, until the order ends.
