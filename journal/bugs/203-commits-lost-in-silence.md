Status: fixed

# Damage to the end of the log, or an empty main file, lost confirmed writes with no warning

## Found by
A model testing from outside, on real processes. K10 was the journal's own.

## How it showed
After five maydays and a kill: with the main file emptied, the node started empty and the log that had all five was gone. With one bit flipped in
the last commit but one, it had three. With one flipped in the last (K10), it lost that mayday. It warned of none of these.

## Cause
SQLite deletes the log of an empty file. Our own reader of the log took a frame with a spoilt salt for a stranger's, and so missed the end of a
commit. And nothing inside a log can tell a spoilt or missing end from a commit that a power cut tore.

## Fix
- A file of 40 bytes, `store/last-commit`, is written after each commit's sync and before its reply. It has the commit's number, its seal, and
  where it ends in the log. A bad frame before that end is damage, and the frames beyond it are salvaged. If there are none, the node runs on what is there,
  and logs and counts the commits that it lacks. A salvage says that it lost nothing only if its rows add up to that seal.
- An empty or missing main file beside a log with commits is damage.
- A frame whose checksum follows from one of ours is ours, whatever its salt.
- The pages that a damaged commit replaced are salvaged too, as it may have moved their rows to the page that is lost.
- An open mayday's row has its event, so a lost critical event is made again from it.

The witness is synced before the reply to any write of a client. Other batches [do not wait for that](../real-processes.md#one-sync-for-an-order).

## What failed
- A second, empty commit to vouch for the first. A log that is cut or zeroed loses both.
- Salvaging whenever the witness is ahead. A backup of the two SQLite files, put back beside a newer witness, is sound.
- Keeping every older version of every page after a bad frame. That brings back rows that were deleted long after the damage.
- Sparing telemetry the second sync, to save wear. A power cut together with damage to the log could then lose half a minute of it with no warning.
- A witness that is written ahead, and says that more commits may follow. It was ruled out on paper, as every power cut would then warn of a loss.

## Cost
Two syncs in place of one for each batch. A radio that saved 200 positions wrote 12.2 KiB of flash for each, against 8.2 KiB before, in one run each on ext4. The goal is 16 KiB, which the heaviest load that was measured before (12.8 KiB) may now exceed. Each commit also asks SQLite for the log's
length, reads its header and writes 40 bytes. Time was not measured. The table `seal` gains a row, and the file's version stays 1.

## Test
`crates/store/tests/damage.rs`, whose last test cuts, zeroes and flips every 257th byte of both files, and requires that a loss is told just if there is one.
`crates/daemon/src/boot/tests.rs` starts a whole device after the same damage, at seeded places in each page and frame.

Three tests of the store changed. One counted a single sync for any commit, and now counts two, of which the witness's is the last. One cut a log
to stand for a power cut, and now tears each commit beside the witness of the one before. One spared the last three frames, and no longer does.
