# How an answer that has waited is put in order

Three clients each had their own rule for a waiting answer, made of reads before the write. [6300](bugs/6300-a-waiting-answer-undoes-a-later-one.md) lists the holes. The node now decides, in the batch that saves the answer. Nothing here was timed.

| Evidence | Shows | Fails when |
| --- | --- | --- |
| the mark of the answers that the giver had seen | that nothing came since | the client's view was old, or it read after a chat had been held up |
| the time, by the node's uptime | which of two is later, either way round | the node has restarted since the other answer |
| the keys of the giver's earlier answers | that what stands is its own | another interface has answered |

Any one will do, and with none only `unable` is taken. Each alone was rejected, for the reason in the last column.

- **An uptime, and not an age.** An age is wrong by however long the request lies in the socket of a paused node.
- **A first try counts as new for 2 s.** A client's reckoning of the uptime is early by the delay of one reply. Without this, a busy machine would refuse an answer that plainly follows another. A retry gets no such allowance.
- **The condition is no part of the request.** It is taken out before the key's fingerprint is made, so a retry with a later reckoning gets the first result, and the keys on old disks still match.
- **The times of answers are only in memory.** On disk they would need a new format, and a clock that outlasts a restart. The cost is that a waiting `unable` is then taken, and any other is refused unless its mark or a key matches.
- **A new error code.** The phone uses up old keys by expecting `conflict`, so a refusal had to differ. Only a call with a condition gets `overtaken`.
- **An account goes by names and reasons.** A leader's has one mark for all the setbacks of an order. On a post with thousands of radios, that would change between any read and its write.

A wrong guess: that a handset's delay could be read from its connection alone. A clock that has been set back looks like a delay there for good, so the gateway takes the lesser of that and what the handset's history shows.
