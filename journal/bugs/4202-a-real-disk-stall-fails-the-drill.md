Status: open

# 4202: The checker takes a stall of the machine's own disk for a lost entry

The fault is in the test, not in the product.

## Found by
The stage `drill`, on a machine whose median fsync was 0.5 to 0.8 s for three minutes ([4200](4200-chance-in-the-real-time-tests.md#an-overloaded-machine)). Two radios "no longer had the inbox entry" that they had shown 3 to 4 s before they were killed.

## Cause
Once a write has taken 5 s, a radio [shows new orders from memory](../../docs/operations.md), and confirms none of them until it is saved. A kill then loses those entries, and the orders come again as repeats.
The checker allows for that only while a scenario has filled the disk (`entry_saved_by`). It can't see a stall that no scenario asked for.

The failed run kept no history, so that cause is inferred. But the same violation came in two of three short drills in which each process's fsyncs stopped for 11 s in every 30, and in none of 14 other runs of the stage.

## What is left
The checker could excuse an entry if the history shows a client's write to that radio waiting for 5 s when the entry was shown. That would loosen a judge, so it needs cases of its own that stay wrong.
Until then, look at the machine's disk before the product if a drill breaks `saved` in this way.
