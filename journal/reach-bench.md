# Testing bridges, repeaters and strays

Issue 60 asks that people who are cut off be reached through whoever hears them. The bench came first, so that the failure showed
before any node changed. This is how it models those paths, what the checker may ask of them, and what it found.

## The failure, before any node changed

In `1x3x2x5` with crews on nets, two strays got an evacuation after 100 and 102 s, when they walked back. A team whose relay heard a
repeater and a far crew by turns waited 91 s at the median, and 151 s at worst, which was the heal.

## A bridge lies over its pair's link

A team can be bridged to its own division, with which it already has a link that is cut.

| option | |
| --- | --- |
| mark the link as not cut | the history then can't tell a bridge from a healed ridge, so nothing says who was reached "in these ways alone" |
| a new action for the drivers | the simulator and the emulator would each need the same overlay |
| **one overlay in `LinkGraph`** | drivers see plain links, and the history has the cut and the bridge apart |

The simulator drops a dial from a link's upper end, as a guard on the node. No end of a bridge is upper, so its link has `either_dials`.
On a net, a repeater's radio and the devices that it hears share a bit in their tunings. A move or a cut still changes one tuning for each radio.

A scenario with no such step draws as before: `nets-faults.toml` gave the same report, byte for byte, as the build before.

## Repeaters take the last slots

The first plan was to put them beside the deputy, among the units. Then about sixty places in the checker and the load that walk the units
would each have needed an exception, and a forgotten one would count a repeater, or redraw the load. They now come after the devices, and are
neither nodes nor units. Only the drivers and the table of paths know of them. A reply that names one as a member or as unheard fails by the rules that were there.

## What may cross, and what must

The checker has two kinds of path. One bounds what a node can know, and decides *wrong*. The other starts a deadline, and decides *late*.

- **A mate may carry anything, at any time.** I had meant to allow that only during a `stray` step. But a mate also helps through a fade or past a dead
  head, in scenarios that have no such step. So every history on nets now records who hears whom. Only one mate may be in the chain at each end.
- **A mate must carry only what was promised,** and only for a stray.
- **A bridge must be used only while one end has no post.** Neither end is told of it, and a part that has a post doesn't search. So a bridge between
  the two halves of a split with a post in each is not found. A repeater that hears both posts does join them.
- **A short pass has no deadline, but is measured.** `late_applied_ms` takes the first path that was long enough, so a missed pass of 25 s would
  count from the heal and look quick. `via` counts from the first path, however short.

## Wrong guesses

| guess | what showed it wrong |
| --- | --- |
| no reply may be `partial` for a repeater | 29 of the first 120 seeds. A reader that is still comparing with a repeater in flight rightly gives it as `behind`. Only one that has landed may not be named |
| the old rules are sound, and only need new paths | the new family mixes answers, changed routes, messages and retirements, and met three false alarms. A replaced order drops from `pending` those who have saved its end. An inherited `unable` is recorded under the old order. What a full disk showed is lost when its radio is switched off |
| `redraw` changes only losses | it also redrew which pairs on a net are hidden, in the medium but not in the history. Both now use one seed |
