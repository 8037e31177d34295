Status: open

# 2590: A salvage can fill the disk for good

## Found by
A model that tested real processes at `6c00bc3d`.

## How it showed
A salvage that moved the record never ended with 5 of 10 amounts of free room, and `ic` refused evacuations. `a63f5bab` took them with all ten. A rewrite was tried, and failed its own test: it listed 452 of 500 orders.

## Fix
None yet.

## Test
None.
