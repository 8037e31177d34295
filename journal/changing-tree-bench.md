# A test bench for a tree that changes

## The problem

Units are to be added, moved, replaced and retired, and there is to be a second command post. None of that can be trusted until the
simulator can draw it and the checker can judge it. But the bench took the tree to be timeless. Its tables were indexed by `init`'s
dense ids, "below" was a range of ids, and `ic` stood for three things at once: the unit that has everyone in it, a node that may
command everyone, and the node at which measures are taken. So the bench came first, before the node has any of these features.

## How nodes are numbered

None of the losing options was built. They were weighed by reading the code.

| option | why, or why not |
| --- | --- |
| Use the node's own `Topology` | The checker would share the logic that it is to judge |
| Tables keyed by name, or by the node's real id | Every table by id becomes a map, on paths that see a hundred million events. And two posts may give out one id twice |
| Keep `init`'s ids, and append what is added | Drivers need no map. But units would no longer come before devices, and a tier would no longer be a range, which many tables rely on |
| Number the final tree breadth first, with each node where it is born | **Chosen.** It is a plain `Tree`, so names, tiers and "the parent's next unused number" cost no code. With nothing added, the ids are `init`'s. The price is that a driver must map slots to real ids once there is a deputy or an addition |

A name depends on its parent, and a step may draw that parent at random. So all changes are drawn before the run, each from the tree that
the earlier ones would make (`plan.rs`). The other way was to reserve nameless slots and draw at run time. Then no later step's name
could be checked before the start. The cost of planning is that a change which rests on a refused one is refused too.

## How time comes in

One way was to give every question of the tree a time as an argument. The conductor only ever wants the present, so that would have doubled the methods.
A `Chart` is now the tree at one moment, and shares its slots with its copies. The conductor keeps one, and the checker keeps one for each
change. Both change theirs with the same `Groundwork` records, so they can't disagree on which links exist.

That is the tree on the ground. The tree on paper is another thing, as a post's change reaches nodes at different times. `truth/chains.rs` gives a
moved unit two possible parents until it is seen to have saved the move, with the register that a moving device already had. The old rules ask whether a device
is surely or maybe in a unit, so they hold across a move as they are. `truth/binding.rs` adds the one exception: an evacuation binds by both chains.

Three more cases reuse what was there:

| case | is treated as |
| --- | --- |
| a node that has yet to be added | dead since time zero |
| a radio that is switched off for good, and a replaced relay | a lost disk |
| a stolen relay's write | a write of unknown outcome, by the unit |

A stolen relay has no slot. With one, every table and the nets would have had to know of two nodes in one place. The driver runs it beside the new relay, on the same links.

## Wrong guesses

A failing test showed the second and the third. The others were seen while the code was being written.

- A lost disk excuses a receipt that no client saw. Taken as it was, that rule would have excused any false receipt of a radio that was later retired. The excuse now
  holds only in its last second, and only if word of the order can have reached it.
- A first rule put nothing that has gone inside any unit. A test with a device left behind in a retired crew then called every standing order on that device wrong.
- A stolen relay's cancellation first counted like any other, so undoing it was reported as a revived order.
- A ridge goes by a unit's ancestors. A unit that was moved under a division behind a ridge would have jumped there, and lost its old way at once. It now stands where it was until it has settled.
- When a ring shrinks from three to two, a pair keeps its link but the other end dials. So links that go are given out before those that come.

## What was measured

Before and after the checker and the conductor moved onto the chart, the `traces` example gave the same 48 hashes. The reports of the swarm's first 120 seeds were
the same too, down to the count of checks of each promise. Nothing in the node changed, so nothing is longer on the air or the disk.

The histories of 80 seeds were also judged again with three additions in the header that are never made, which shifts the slots of all but the first units. Their violations, extensions and waits for orders, critical events and positions were the same.

Each rule has a history that keeps it and one that breaks it, made from the ideal incident in `crates/checker/tests/histories`. The conductor plays the whole shift change against stand-ins.
No real node had met these rules by then. What happened when one did is [below](#when-real-nodes-met-the-rules).

## Where the bench had to choose

| the plan does not say | the bench takes it that |
| --- | --- |
| which links a ring has after a change | it closes at once, in order of the nodes' own ids, when a unit arrives, saves a move, or is switched off |
| what `ic2`'s status gives as its parent | none |
| what a retirement's reply lists | each unit and device that it takes |
| whether a retired radio's events stay in tallies | they leave the summary, as a revoked radio's do, and stay in the lists of events |
| what becomes of an order whose issuer or target is retired | it may stand or not |
| whether an order follows its target out of the issuer's unit | it does not, as with a device |
| what the deputy holds while `ic` lives | the roster with presence, orders and maydays. Nothing else is read there at the check |

## Wiring it to real nodes

| question | chosen | passed over |
| --- | --- | --- |
| who turns a change into requests | The conductor. A driver only hands a key to a node, and says where a unit is dialled | Each driver, as first planned. An addition takes a request for each node, with retries, and that would have been written twice |
| when an addition's nodes start | Each as soon as it has its key. A key carries its unit's records, so a post that loses its disk halfway gets them back, and can finish | All at the end. That post would have refused the rest for good |
| the order of a ring | By the ids that posts give, which the history records | By slot. A post starts at a random id, so the bench would have laid links that no node dials |
| a stolen relay | A second process, which sends as the unit and gets a copy of its packets | A restart from a copy of the folder, which would have lost the thief its sessions |
| a retirement whose post loses its disk | The radios stay on until the post shows it again | Switching them off anyway. They would stay on the roster, and every rule at the check would need an exception |
| `up`, which has no plan | After the first change the emulator links any pair that talks, and applies the ridges itself | A new chart and conductor at each change. Slots would shift under running processes |

Only the chosen ways were built. Moving the simulator onto slots left the 48 hashes of `traces` the same. Reading the drivers showed one fault in each: neither let a pair have its link
the other way round, as it does when a ring shrinks to two.

## When real nodes met the rules

| drawn | seeds | wrong |
| --- | ---: | ---: |
| a deputy, first run | 1,200 | 7, of which 6 were the checker's |
| moves, first run | 100 | 11 |
| retirements, first run | about 100 | over 20, and one run never ended |
| all five kinds, last run | 400 | 12: see [1090](bugs/1090-swarm-fails-on-a-changing-tree.md) |

Most of the node's faults were one kind: a record that overtakes the addition of the unit that it names. A card took its device off the roster, a move took its crew out of the tree, and a reassignment
sent a radio to a crew that it could not dial.

The checker was wrong in these ways:

- It took a radio's move and its crew's to be known together. They are two records with different sources, and a node can have either alone (`truth/seeming.rs`).
- It had a moved unit's radios know of the move as soon as the unit did, though an order may be on its way to them.
- It required word of `ic` for a whole roll call at the deputy, a name for a unit whose addition had not come, and the end of an order to a retired radio.
- It held a stolen relay's earlier orders to stand, even those that the post never knew of.

The first mend of the first was too wide. Its excuse never expired, and a disk that was lost after a read could excuse that read. A second reading caught it, and each excuse now has a history on either side of its edge.

At first the swarm's own third drew only a deputy and additions. With all five kinds, one of the 33 gated seeds was late ([1092](bugs/1092-dead-parent-shows-as-up.md)), and at about one fault in 14 seeds
nearly any change to the node would have failed the gate. The other kinds joined once 1090 was closed.

## Excuses that were withdrawn

A second reader, a model, did not accept seven loosenings of the bench.

| loosening | now |
| --- | --- |
| `once-failed/42.toml` was overwritten by a new draw of its seed | It is restored, and the new one is `tree-42.toml`. The gate could not parse names with `tree-`, and now plays those files too |
| The swarm never had both posts replace one relay, which hid [1031](bugs/1031-wrong-answers-beside-a-running-thief.md) | It draws that again |
| A holder walked back after ten refusals, which hid [1003](bugs/1003-lost-disk-beside-an-added-crew.md) | The holder stays |
| Any two replacements of a relay excused an alarm | Both must precede the read, and the later post may not yet have heard of the first |
| Any move excused every stale picture, for ever if it was never saved | It excuses only the posts and the divisions that it touches. An unsaved move ends once its unit must have heard of it, or the reader of that unit's retirement |
| A unit whose new parent was retired could go to any parent | It may go only to the one before |
| A retired unit's code was excused on every node | Only on a node that may not have heard of the addition by the retirement |

Each of the last four has a history that failed under the old rule. No second reader has checked these mends. The counts of wrong seeds above, and those in 1090, were taken
before them, so the last run's count is likely too low.

## What the checker does not judge

- `record`, the alarms for a stolen relay's deeds, a clash of names, and "needs a crew".
- `retire --gone`, `unit address`, single resources, a deputy that is added later, and replacing a post. No step makes these.
- A radio that one post replaces as the other retires it. The swarm does not draw that.
- That a new or moved unit calls its picture current only after hearing its neighbours. That rule is kept for units that have stayed.
- A double count in a summary that is smaller than the number of devices retired by then, as its upper bound is all that have ever joined. Rosters, and the check at the end, are exact.
- A stale picture within 60 s of a move's end, at a post or in a division that the move touches.
- News that crosses by a stolen relay while the new one is dead. The checker would call it impossible.
- Any of this across several machines. `Scenario::fits` refuses it.
