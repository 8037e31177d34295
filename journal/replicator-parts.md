# The replicator in parts

## The problem

At `431e3c65`, 73 files in `sync/` added 443 methods to one struct, and any of them could change any of its fields. Several changes were about to begin there at once.

## The options

| option | |
| --- | --- |
| a state machine for each job, with no access to the node, as `resync/machine` is | not tried. A merge in one job calls two or three others before it returns, and the order of those calls decides what goes in the next frame. Turning them into queued effects would change the traces, so nothing would show that the move was right |
| folders alone | gives a newcomer a map, and keeps nothing apart |
| **a folder for each job, with a struct whose fields only that folder can see** | chosen. The compiler keeps the state apart, and lists what the parts ask of each other |

A script moved the files, and widened a method's visibility only where the compiler refused a call. Most rules that read only the records went to `replica/`.
Messages got a folder beside maydays, as the two share no state.

## What it showed

- The state was already nearly apart. Besides the tick and the handling of changes, four places touched another part's field, and each became a method.
- The calls are not. Of the 262 methods that only `sync` can see, 120 are now private to a folder, and 142 are open to all of it. **So no part can yet be tested without a node,** which was the goal.
- The `traces` example gave the same 48 hashes before and after.

## The last exemption

`peer/mod.rs` named eight types of the parts above it, as a session's state has a column for each part. The test of layers exempted that file, and now exempts none.

| option | verdict |
| --- | --- |
| Make the table generic over its columns | On paper. Nearly every signature in five parts would take the parameter. |
| Name the columns through a trait that `node` implements | On paper. The test reads text, and would pass. But `peer` and the router would still call the parts above them. |
| Move the columns down into `peer` | Done. |

A link's schedule, its comparison, its presence and its fence used almost nothing of the parts that they lay in, so they moved as whole files.
The price is privacy. The fields of six small types, and some of the schedule's and of presence's, are now open to the whole crate.
The test also can't see a method that a higher part adds to a lower type, such as `Exchange`.

With that, the upgrades of old disks went to `disk/old`, and `access.rs` of `turns` was split into its state, hearing, grants, the standby's rule and the calls on the roll.
Short readers of old rows stay beside their layouts, and the rules for old signed records stay with those records, as they still cross links.
`traces` gave the same 8 hashes for its first four seeds before and after. It has no nets, so the split of `access.rs` rests on the compiler and the suites.

In comments on the protocol, "word" now means only what an advert says of whom its sender has heard. It had also meant news, a claim, a choice and an order's text.
Some names still have the other meanings, such as `AskWords` and `takes_word_of_expiry`. So do the comments of the API, which are its published reference, and the plain sense stays wherever text is parsed.

## What is left

The store still depends on the node, because it must know which tables are vital, and that is decided beside their layouts.
The next step is for each part to borrow only what it reads, in place of all of `Replicating`.
