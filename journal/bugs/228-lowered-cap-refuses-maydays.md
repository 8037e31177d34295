Status: fixed

# 228: Lowering the cap on telemetry on a full disk made a radio refuse every mayday

## Found by
A model testing from outside, on real processes.

## How it showed
A radio had 60,000 readings when its disk filled. The operator lowered `telemetry_cap_kib` and restarted it. Every mayday was then refused, no order entered the inbox, and the whole reserve had gone into the log.

## Cause
One batch deleted all that was over the cap, and every batch carried that deletion until one succeeded. Deleting takes about as much log as it frees.

## Fix
A batch drops at most 32 chunks more than it adds, and another follows at once while the cap is exceeded. Once the disk has refused a batch, a vital one drops none.

## Cost
A lowered cap is reached with one commit for each 32 chunks, and not while the disk is full.

## Test
`slow_disks::a_cap_that_is_lowered_makes_no_batch_large`.
