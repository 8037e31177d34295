# The record of who was told what

## The problem
After a burnover, investigators ask who was told what, and when. No record had a time, and an order was swept an hour after it ended.
A season has 240,000 orders. With one in a hundred to everyone, that is over 100 million receipts, and as many targets and answers.
One device's or one hour's lines must come out of that in under a second, and the main job may gain no wait and no sync.

## What was built
One local log of *entries*. An entry is a fact, a set of nodes, and two times. It rides in whatever batch is due, and never causes one.
`crates/node/src/disk/record.rs` has the rules.

| question | chosen | only weighed, and why not |
| --- | --- | --- |
| rows or sets | a set for each fact and tenth of a second | a row for each receipt is 350 million rows, at about 30 B each |
| where | the node's own store, in the batch that saves what the entry tells of | a file of its own needs its own sync, and after a crash disagrees with the store: an order that is saved is never learned again, so its line would be lost for good |
| a node's own writes | the entry is drafted into the write's own batch, and the same note is dropped when the write takes effect | noting it at its effect, as all else is, leaves a second in which a crash loses the order's line |
| a device's "shown" | noted when it is shown, and saved by the sync that already follows within a second | in the inbox entry's own batch it would have the time of the draft, and would be false for an entry that is made void |
| finding one device | 128 *shelves*, each with a copy of the entries about a 128th of the ids | pointers into the log are smaller, but each leads to a whole set of 40,000 |
| when shelves are written | for each 64 KiB of log, in a batch that no client waits for | with each batch, an order to everyone would dirty 128 more pages before its fsync |
| finding one hour | the earliest and latest time of each span | keys in order of time break when the clock is set back |
| whom an order was for | a `targeted` line with the order's words, for each member of its target, and for each device that is listed or sends a receipt later | the issuer's list alone was built first, and failed its test: `ic` keeps no list for an order to everyone. A target with no receipt is just whom an investigator looks for |
| `--unit` | all who have ever been in it | its present members would leave out a firefighter who was moved after the burnover |

The wall clock enters by `Node::set_wall_clock`, which only the recorder reads. The driver calls it after each input, and it then dates what that input
has brought. Called before the wait for input, it would give a line up to a second of a clock that has since jumped.

## Gaps
The first plan was to say "old disk" when a node finds that it has one. A unit finds that only if it gave an order after the copy was made. So every start
is a gap, with the time of the last line before it, and the proof adds a second line if it comes. A gap passes any filter of time that meets it:
otherwise the hour in which `ic` was off would look like an hour in which nothing happened.
