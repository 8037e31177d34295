Status: fixed

# K41: The docs contradict each other in 18 places

## Found by
A model that listed every promise in the docs at `5f514d1`.

## How it showed
Two pages gave different answers to one question. The table has each.

## Cause
A promise, the checker's reading of it and the manual were each changed at different times. Most often the checker's page gave its own leniency as if it were the promise.

## Fix
| question | what the docs now say | settled by |
| --- | --- | --- |
| 1. Are maydays signed? | a unit signs its clearings; a device's own is believed from any relay | the code; [K35](K35-captured-relay-speaks-for-others.md) is open |
| 2. Is a leaver owed the cancellation? | yes, though the checker sets no deadline | the stronger reading |
| 3. Does a drill check every promise? | the twelve that a history can show | the code: no history shows the other two |
| 4. Does the later move always win? | yes; where nothing proves which that is, the device stays and asks | the stronger reading, as far as it is possible |
| 5. Is a clearing final? | yes | the stronger reading |
| 6. Whose commands extend a deadline? | only those that must cross the link; the checker is more lenient | the stronger reading |
| 7. Are maydays listed on a full disk? | yes; the checker asks for less only of a disk that takes no write | the stronger reading |
| 8. Does a full disk take writes? | its reserve does; the drill's fault blocks that too | both, of different faults |
| 9. Can a late result be called wrong? | one that has not come by the check is `unsettled` | the code: a history that ends can't tell |
| 10. How long does a cancellation's roll call last? | until an hour after the last confirmation | the stronger reading |
| 11. Is anything applied after its expiry? | never; the audit's second is for its own timing | the stronger reading |
| 12. When does a move survive a lost disk? | once a surviving disk has shown it | the stronger reading |
| 13. Does a gateway send old orders out of contact? | yes, with a line that gives the doubt | the code, as withholding an evacuation is worse |
| 14. Where is a roll call whole? | on the target, the issuer and every unit above either | the stronger reading |
| 15. Is a critical event shown once? | yes, but after a salvage readers start again from the oldest | the stronger reading; a salvage makes a new log |
| 16. How long is "present"? | 60 s on an ancestor, and 75 s on another device | the code: promise 10 is of ancestors |
| 17. Who logs a wrong wire version? | both ends, unless the other is 0.2.0 or older | the code: those releases can't change |
| 18. Is there a limit on starts? | no | the stronger reading |

## What failed
We did not make the checker as strict as the promise in rows 2, 6, 7 and 12. That is part of [K40](K40-checker-excuses-too-much.md).

## Cost
None, as only the docs changed.

## Test
None. `scripts/interop test_docs` runs the docs' examples, but nothing compares their sentences.
