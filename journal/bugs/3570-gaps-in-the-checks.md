Status: open

# 3570: Four faults that the checks would miss

## Found by
A model, by [reading the tests and judges](../review-of-nets-safety-and-leaders.md). None is a known fault of the node.

## The gaps
| What would be missed | Cause | What would mend it |
| --- | --- | --- |
| A node with a sound disk says `outcome_unknown` to its own client | `end_call` in the checker's `facts/writes.rs` accepts that from any node | allow it only for a leader's call, or a failed disk |
| A replaced evacuation is never called off in an inbox | `truth/orders.rs` drops its cancellation, and `judge/routes.rs` asks only for a replacement that stands | require the end of a route whose replacement is cancelled |
| The daemon fails to mark a client's batch for the second sync | the store's tests call both kinds of commit themselves | a test of `is_for_client` through the daemon's driver |
| A leader's account goes wrong amid moves and failures | the swarm draws none, and only fixed tests cover [3560](3560-leaders-late-account-hides-an-unable.md) | draw them, and judge each by what its leader had read |

## Test
None. Each gap needs a planted bug that the mended check catches.
