Status: fixed

# 1520: Four wrong answers after moves and replacements

## Found by
[The outside check](../outside-check-release.md), on 80 to 93 real processes.

## How it showed
- On links, a team moved to another division and back while crews left and joined it. After 125 quiet seconds, `ic` still called all five of its roll calls `partial`.
- On nets, a device joined the target of a notice three minutes after that was cancelled, and stayed `pending`. So did devices that had been reassigned out of an issuer's division.
- On nets, a whole roll call lacked for 6 s two devices whose links their new crew had up. The crew had their sessions, but not yet their cards.
- On nets, a single resource never linked again after its division's relay was replaced at a new address. It lacked three standing orders.

## Cause
In that order, they are [1702](1702-late-copies-for-good.md), [820](820-newcomer-waits-for-a-cancelled-orders-words.md), [1700](1700-whole-before-a-newcomers-card.md) and [1720](1720-child-stranded-by-a-new-address.md).
The devices that had been reassigned out of a division were not reproduced apart. We take them for 820 too, or for [1703](1703-movers-on-nets-are-slow-to-be-current.md), which is open.

## Fix
See each of those. The search also found [1701](1701-partial-after-the-target-has-gone.md).

## Test
Each has its own.
