# The comparison as a state machine

## The problem

[The comparison](resync.md) had 20 fields in two structs. Five verbs changed them from 12 places in six files, and each verb named what to do, such as `widen` or `soon`, and not what had happened.
One function of 90 lines decided when a round runs, what it asks and when the link is level, while it borrowed the whole replicator. Only whole simulations could test it. A changing tree, shared nets and faster catching up would all have had to edit it.

## Options

| option | why, or why not |
| --- | --- |
| Split the function, and keep it on `Replicating` | It would be easier to read, but could still touch everything, and could not be tested alone |
| A machine that only returns outputs | Making a probe takes the records of a range, and its number comes from the outbox. A round makes up to 32 in one turn, and each would take two more trips through the caller |
| A machine that is lent a small trait | **Chosen.** `Upstream` has five methods. The node's is about 20 lines, and the tests' is two sets of numbers |

Only the last was built.

## What it is now

- `sync/resync/machine.rs` has the private state. Other parts give it a `Cue`, which says what has happened. `tick` gives back the steps that it has made, and `take_verdict` what the upstream lacks.
- `sections.rs` is the table of how each section is treated. Two rules still name a section in the round: the ages and sweeps that orders wait for, and the later cards of the roster.
- `sync/resync.rs` joins it to the node. What a device may do about another's card stays there, as that is a rule of cards.

The machine has 11 tests of its own, which take 0.04 s. One makes 200 random pairs of sets, and requires both ends to finish with the union.

The caller takes the machine out of its `Exchange` for each step, so that the rest can be lent to it. That is a copy of a small struct, and saves splitting `Exchange`.

## Queueing and waking

A record that is queued without waking its link waits for the next frame. `Peers::queue` and `Peers::post` do both, and each caller of `post` still gives its own cap.
They replace the six places that did both by hand for one neighbour. The other places that queue were left. Most run while that link is awake anyway, or inside `each_onward`, which wakes it. Waking the rest could change timing, and they were not gone through one by one.

`Node` used to write revocations to the outboxes itself. That is now `sync/handover.rs`, and `Node` only holds the reply.

## How it was checked

The `traces` example was compared with each step's parent.

| step | seeds | hashes | start of the SHA-256 of the output |
| --- | ---: | --- | --- |
| the machine | 24 | the same | `8d90a765` |
| `post`, `queue` and the handover | 24 | the same | `f8546f2a` |
| the questions about hearsay | 8 | the same | `67a94067` |
| the last field made private | 8 | the same | `feecf325` |

No attempt changed a hash. The risk was in the order of things, so that was kept on purpose: a link that becomes level and current in one turn still raises two changes.
