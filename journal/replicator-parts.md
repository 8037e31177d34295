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

## What is left

`peer/mod.rs` still names types of the parts above it, so the test of layers exempts it. The store still depends on the node, because it must know which tables are vital, and that is decided beside their layouts.
The next step is for each part to borrow only what it reads, in place of all of `Replicating`.
