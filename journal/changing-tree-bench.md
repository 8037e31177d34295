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
**No real node has met these rules.** The old rules needed many corrections once the swarm ran, and these will too.

## Where the bench had to choose

| the plan does not say | the bench takes it that |
| --- | --- |
| which links a ring has after a change | it closes at once, in order of slot, when a unit arrives, saves a move, or is switched off |
| what `ic2`'s status gives as its parent | none |
| what a retirement's reply lists | each unit and device that it takes |
| whether a retired radio's events stay in tallies | they leave the summary, as a revoked radio's do, and stay in the lists of events |
| what becomes of an order whose issuer or target is retired | it may stand or not |
| whether an order follows its target out of the issuer's unit | it does not, as with a device |
| what the deputy holds while `ic` lives | the roster with presence, orders and maydays. Nothing else is read there at the check |

## What must be wired up with the node's features

1. Narrow `Scenario::require_fixed_tree` as each feature lands. `sim/src/play.rs` and `drill/src/drill/mod.rs` call it, and `crates/cli/tests/drill.rs` tests it.
2. Build the world from `Scenario::chart()`, and start only the nodes that exist. `Seating` takes a chart already. `World`, the air meter and `Nets::carries` in `sim`, and the rig,
   emulator, meter and addresses in `drill`, still go by `init`'s tree.
3. Map slots to the nodes' ids, by name. Every `Action` gives slots, and they differ from `init`'s ids as soon as there is a deputy or an addition.
4. With `deputy`, make the incident with one. The link between the posts comes with its own rate, but `Scenario::settings` does not yet tell the nodes of it.
5. Serve `Action::Tree`, which is `unreachable!` in `World::apply` and in the rig:
   - `Change`: make the calls, with `key` for idempotency, and answer with `handle_tree_outcome`. An addition is the unit and each of its `Chart::newcomers`, under their
     names, so it takes several calls. Keep the folders, as `Start` follows.
   - `NewRelay`: start from the new folder next time.
   - `Steal`: keep the process, let it ignore its revocation, and give it the unit's packets too. Its calls in flight end as they do at a kill.
   - `CallStolen`: call that process.
6. Have a unit's `status` name its new parent only once the move is saved. The conductor and the checker both go by that.
7. Teach the checker the code of a radio that is enrolled in an added or moved crew, if it is not the crew's name and `-x1` (`Chart::crew_of_code`).
8. Draw these steps in the swarm, and move the two files of `crates/scenario/tests/season/` to `scenarios/`.
9. Let hosts share such a run, if it is wanted. `Conductor::shared` refuses it.

## What the checker does not judge

- The replies that do not exist yet: `units`, `record`, the alarms for a lost conflict or a stolen relay's deeds, a clash of names, and "needs a crew".
- `retire --gone`, `unit address`, empty units, single resources, a deputy that is added later, and replacing a post. No step makes these.
- An addition or a retirement that is lost with its post's disk. The bench goes on as if it stood, and will report what is missing.
- That a new or moved unit calls its picture current only after hearing its neighbours. That rule is kept for units that have stayed.
- A double count that is smaller than the number of devices retired by then, as a summary's upper bound is all that have ever joined. The check at the end is exact.
- A stale picture on a unit, once some move has lost to another and so is never saved.
- News that crosses by a stolen relay while the new one is dead. The checker would call it impossible.
