# The model check of commands

## The problem

A device must apply each command once and in its issuer's order, while it moves, parts of commands overtake each other,
and either end restarts on an old or empty disk. The faults that break this take about ten steps in just the right
order, which random runs of a whole incident are unlikely to find.

## The model

`crates/crdt/tests/model` visits every state of one issuer, one relay and one device, breadth first:

    cargo test -p echelon-crdt --test model -- --nocapture

The log and its joins, `Inbox`, `Receipts`, `Register`, and the issuer's rules for naming, releasing and sweeping (`Issuing`)
are the node's own code. Catching up, and who is sent what, are **a second, smaller writing of the node's rules**, and must
be kept in step with the node by hand. The search is a short loop of our own, so that states can share their unchanged
nodes and hashes; no library was tried.

There is no queue of messages: any header, body, cancellation, release or receipt that a node holds may reach its
neighbour at any step, or be put off. An old disk is a copy made at any one earlier step. A history that no lost disk
touches holds the true order of issue, and what the device and its user really did.

| promise | checked at every step | checked when the nodes have nothing left to do |
| --- | --- | --- |
| delivered | only targets apply | every standing command that binds the device is in its inbox |
| once, in order | nothing is applied twice or after a later one; each repeat has a cause and undoes no move | |
| cancel wins | nothing enters after its end was seen, on this disk or a lost one | the cancellation or expiry has reached the device |
| true acknowledgments | a receipt follows an entry, and an answer a person's word | the roll call has the receipt and the last answer |
| caught up | no id is used twice | the issuer has every standing command that the relay has |

## The searches

All faults together are too many states, so each search allows a few. Counts are upper limits within one run. "Any
disk" is the same, an old or an empty one.

| search | allows | states | transitions |
| --- | --- | ---: | ---: |
| moves | 3 commands (crew, device, reassign); 2 moves, one crew being outside the issuer | 747,056 | 2,490,753 |
| endings | 3 commands; a cancellation or expiry; a move | 512,426 | 2,013,580 |
| restarts | 3 commands; each end restarts on its own disk. No repeat may occur | 566,561 | 3,515,810 |
| issuer's loss | 3 commands; the issuer restarts on any disk | 377,740 | 1,961,379 |
| issuer's loss and restart | 2 commands; the issuer restarts twice on any disk. An old one is seen to be a copy | 301,090 | 1,665,759 |
| haste | 2 commands 10 s apart; 2 empty disks at the issuer; a time of issue missing or 20 s early | 844,655 | 6,650,866 |
| device's loss | 2 commands; an ending; a move; the device restarts on any disk | 715,618 | 3,325,422 |
| device's losses | 2 commands; 2 restarts on any disk; a time missing or early | 131,177 | 853,913 |
| both lose | 2 commands; each end restarts on any disk | 254,260 | 1,270,487 |
| answers | 1 command; 4 answers; 2 restarts on any disk | 28,531 | 138,507 |
| returns | 1 command; an ending; 3 moves; a restart on any disk | 396,002 | 1,760,491 |
| sweeps | 3 commands; an ending; a sweep; a move | 340,174 | 1,477,578 |
| sweeps, restarts | 2 commands; an ending; a sweep; a move; the issuer restarts on its own disk | 1,249,076 | 6,419,893 |
| sweeps, issuer's loss | 2 commands; an ending; a sweep; the issuer restarts on any disk | 173,161 | 790,154 |
| sweeps, device's loss | likewise, with the device | 24,711 | 105,378 |

That is 6.7 million states, in about a minute on three cores of a shared AMD EPYC virtual machine. States are told apart
by a 64-bit hash.

## That it can fail

Fifteen mistakes in the use of the types are planted by the test itself, which requires the right promise to break:

| planted | found as | steps |
| --- | --- | ---: |
| a stream is named from the disk alone | an id used twice | 3 |
| a new stream follows nothing | a needless repeat | 10 |
| the issuer never releases a lost command | never delivered | 6 |
| the device applies before catching up | applied after its cancellation | 6 |
| the device ignores its own receipts | applied twice | 8 |
| a receipt is sent on arrival | a false receipt | 3 |
| a repeated reassign always moves | a move undone | 9 |
| cancellations stay in the target unit | the cancellation did not follow | 8 |
| the device applies at once after a move | applied after its cancellation | 9 |
| the issuer never says which start came first | a needless repeat | 11 |
| it says so only for the present start | a needless repeat | 12 |
| it speaks for an earlier start on a disk that was put back | out of order | 15 |
| its claim to be the latest disk holds for all time | out of order | 12 |
| a sweep takes the command that orders two streams | out of order | 15 |
| the device ignores sweeps | never delivered | 6 |

Applying at once after a move was the node's real behaviour until this search found it. A device had the cancellations only for where it had
been, so it could join a crew and apply a body that it still held for it. After it changes strike team, such bodies
now wait until it has caught up again.

Adding sweeps found another. An issuer on an empty disk issued a command, which was applied, cancelled and swept. An older
command from the lost disk then arrived, and was applied after it, as nothing was left to show their order. A stream is now
kept for as long as it comes after a kept one that it does not name.

Five changes to `order.rs` itself were also tried once, and each was found: no margin for the error in a time, no wait
for earlier streams, no doubt after a lost disk, no comparison of times between streams, and no test for a dead command.

## Where the checks allow less than a strict reading

- A command may be applied twice, or out of order, if the device lost its disk before the receipt left it. The node
  does better than the model here: any event or start that a neighbour remembers also puts the disk in doubt.
- An issuer's lost disk can cause a repeat with no gap released, if the issuer has started again since that command.
- A command that is swept at its issuer may still reach a device as a repeat, from a relay that has missed its end.
- A device that waits for proof of an order waits until nothing else is on its way. The node waits 20 s at most.
- Before a sweep, the issuer and the relay know of the same commands. They have had an hour.
- An answer given on an old disk before catching up may lose to one from the lost disk. Both were a person's.

## Not covered

- The node's own code: outboxes, digests, routing, batches and the order of writes to disk. Catching up is one step.
- An issuer's claims, in all but one set of rules. They multiply the states by ten or so. Every set passed once with them, in 7 minutes.
- Deadlines. Delivery is shown to happen, not to happen within 60 s.
- More than one device, issuer or relay; a relay that loses its disk; moves inside one strike team, or before catching up.
- Expiry by the clock, and its undoing when a better time is learned. Here a relay simply declares it.
- Clocks that stop while a node is off. The model has one clock.
- Signatures, lying nodes, the roll call's "left", and a device's question to other crews.
