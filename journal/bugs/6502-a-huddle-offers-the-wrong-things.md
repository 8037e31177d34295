Status: open

# 6502: A huddle hides a mayday behind a flood, and an evacuation behind cancellations

## Found by
A model that tested real processes at `32c7234d`, over emulated KISS modems that lost 30%.

## How it showed
With no relay in range:

- One radio calls mayday, and a mate's stuck button raises 70 more. A third radio that joins them never gets the real call, and so neither does `ic`. With 50 it takes 30 s.
- Two mates hold 400 notices that were cancelled in the last hour. An evacuation took 97 s or more to pass between them, and twice had not in 300 s. With none it takes 9 to 19 s.

## Cause
From reading `crates/node/src/frames/gifts.rs`. `Framing::stock` offers the newest 64 maydays of all callers together. `stock_orders` offers every cancellation, and a beacon takes 14 labels in turn every 4 s.
Loss alone does not explain the two longest waits, so there may be a second cause.

## Fix
None yet. Offer each caller's newest mayday first, and evacuations before cancellations.

## Test
Two in `open_bugs::huddles`. Each passed with the flood left out.
