Status: fixed

# 2024: A radio got no cancellation of a retired crew's orders

## Found by
A model testing from outside, on real processes: the outside case `moves/leaver_of_a_retired_crew_misses_cancellations`.

## How it showed
A radio took evacuations from an added crew, and moved to another division. That crew was retired, and the radio's new crew lost its disk. The cancellations never came, though the radio was in contact.

## Cause
No comparison brings the history of a unit that has gone home elsewhere. The emptied relay lacked the issuer's key and place, and refused each copy of the order, and with it the cancellation.

## Fix
A node that refuses an order or a sweep asks the sender for any unit that it names and the node lacks. After the next change to its tree, a node that has refused anything compares again (`sync/refusals.rs`).
That also brings back any record that has overtaken a move or a new key. A node keeps the history of its orders' targets as well as of their issuers, so it can answer in turn.

## What failed
To widen what a side compares was weighed. But the lower end can't know an order's target before it has the order, so the two ends would not agree on the set.

## Cost
One more comparison for each change to the tree that follows a refusal.

## Test
`units::former_issuers` failed without the fix. The case is right, with both cancellations in 3 s.
