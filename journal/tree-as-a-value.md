# The tree as a value, and invariants that are checked

## The problem

Units are to be moved and added, and `ic` is to have a deputy. The node already knew the tree only through [`Topology`](topology.md), but took each answer to be eternal.

- One question, `is_command`, stood for three, and `contains` for two.
- Four things were worked out from the tree by difference, and nothing could work them out again: the totals, the borders, the standing commands, and the members of each side.
- The node had no assertion. A slip in any of the four would show only if a client happened to read it.

## The questions

| was | is | for example |
| --- | --- | --- |
| `command()`, `is_command()` | `top()`, `is_top()` | all the units; the whole incident's summary |
| | `posts()`, `is_post()` | who may enrol; whose orders bind anywhere |
| | `Peer::leads_to_post`, `is_acting_post` | where custody ends; whether a way up is whole |
| `contains` | `contains` | what is in view, and whose roster is held |
| | `may_command` | who may issue and cancel, and whose signature counts |

With one post the answers are the same, so no test can tell whether each use was sorted rightly. The deputy's tests will be the first to.

Five words had two meanings. A node's `Precedence` is now its `Rank`, a leaver's `Verdict` is a `Departure`, a mayday that another device hands over is *from a bystander* and not hearsay, a device's knock is a *hail*, and an amendment's `Change` is an `Edit`.

## Who owns the tree

| option | why, or why not |
| --- | --- |
| A whole tree on each node | By the design review's count, 8.6 GB for the 44,821 nodes of a full simulation |
| `Replica` has a `Topology`, and `Incident` has none | Every check of a record takes an `Incident`, and would take both. Keys will change along with the tree, so the same would soon be needed for them |
| `Replica` has the `Incident`, and replaces it when its tree changes | **Chosen.** The founding tree and the keys stay shared, and only the settings and the moves are copied. No caller changes |

Only the last was built. `Node` keeps a second pointer to the replica's incident, because three parts borrow the replica to change it while they read the tree. So a part sees one tree for its whole turn. The invariant `OneTree` checks that the two are the same.

The overlay holds moved units only. A set, such as a unit's devices, is the founding range corrected by each move from the top down. A test compares every set with a walk of the parents after each of many moves.
The link layer asks two questions of a `Directory`: the key to dial, and whether a certificate holds. Passing that with each call would have changed some 60 calls in tests, for no gain, so the endpoint keeps a pointer that `retree` replaces.

`retree` rebuilds what is derived, and does no more. Nothing on a running node calls it yet. Choosing new neighbours, comparing afresh, and units that are added, all belong to the records that will change the tree.

## The check

`Node::check()` tests nine invariants, which `replica/check.rs` lists. It shares its recount with `retree`, so what rebuilds is also what is checked thousands of times in each run.
The simulator calls it on every node every two seconds of virtual time, in every run. A breach that mends itself sooner can be missed.

Of the six rules that the architecture page had as prose, the first and the fifth are now `SavedFirst` and `Neighbours`. The others are about histories or about the code, and stay with the checker, the property tests and the test of layers.

Its cost was lost in the noise of a busy machine. Twelve scenarios took 11.6, 17.4, 15.1 and 13.6 s of processor time without it, and 15.9, 17.5, 16.5 and 13.6 s with it and the changes to the radio. The test of twelve hours behind a ridge took 21.0 s without, and 21.4 s with. The full incident was not timed.

It found three bugs: [730](bugs/730-relay-adds-to-a-running-start.md) and [731](bugs/731-side-keeps-a-dropped-card.md) under a captured relay's random items, and [732](bugs/732-members-depend-on-the-order-of-arrival.md) among honest nodes. The checker had passed all of those runs.

Two tests spoil a node's state in 17 ways, at least one for each invariant, and require the check to name that invariant. Four faults were also planted in the source, once, and run on 24 scenarios:

| fault | caught by |
| --- | --- |
| a neighbour's side does not follow a move | `Sides` |
| an extreme is not worked out again when its holder retreats | `Totals` |
| an order to a device is not recounted when it moves | `Standing` |
| `retree` forgets when each device was heard | the test of rebuilding at random |

## Wrong guesses

- The first recount worked out afresh when each device was last heard, and failed at once, by 96 ms on one node and 256 on another. A second copy of a track can make its time closer without counting as a change, so the row lags. The row's time is only a lower bound, so that is no bug. It is now treated as state, and is not checked.
- The same goes for which devices crossed a border last, which no record says.
- A neighbour that does not send up through us collects as members whoever has lately moved into its unit. Recounting those would change what it is sent, so only the sides below are rebuilt and checked.

## How it was checked

The `traces` example hashes every datagram and reply of 24 swarm scenarios and of 24 with a bad link. Each step was compared with its parent.

| step | seeds | hashes | start of the SHA-256 of the output |
| --- | ---: | --- | --- |
| the questions and the words | 24 | the same | `fd17433d` |
| the overlay, `retree`, and the check running in the simulator | 24 | the same | `1ba8248d` |
| the directory, and the option to rebuild at random | 24 | the same | `f8546f2a` |
| `Edit` | 8 | the same | `feecf325` |

`rebuilding_from_the_tree_at_random_changes_no_reply_and_no_packet` runs 24 scenarios twice, once with a `retree` before about one event in 16 of every node, and requires the same hash.
