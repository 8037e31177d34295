Status: open

# 2680: A relay whose reads fail passes no message

## Found by
A model that tested real processes at `6c00bc3d`.

## How it showed
In 6 of 6 runs the messages waited until reads worked, and the list at `ic` looked whole. The tester traced it to `sync/memos.rs`.

## Fix
None yet.

## Test
None.
