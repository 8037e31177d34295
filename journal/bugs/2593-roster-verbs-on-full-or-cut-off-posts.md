Status: open

# 2593: Three faults of the verbs that change the roster

## Found by
A model that tested real processes at `6c00bc3d`.

## How it showed
- A replacement on a full disk shut out the working radio and made no folder. The verb failed and said so.
- A roster on a nearly full `--out` stopped half way, and one enrolled radio had no folder.
- On a cut-off post, `enrol --roster --remove-missing` and `unit replace --stolen` do not warn that the change is on one disk.

## Cause
`SpareFolder::prepare` tries the room only where there is no predecessor, and only for one folder's shared files. The roster's `make` drops the reply's `only_here`.

## Fix
None yet.

## What failed
Nothing was tried.

## Test
None.
