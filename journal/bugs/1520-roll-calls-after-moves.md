Status: open

# 1520: Four wrong answers after moves and replacements

## Found by
[The outside check](../outside-check-release.md), on 80 to 93 real processes.

## How it showed
- On links, a team moved to another division and back while crews left and joined it. After 125 quiet seconds, `ic` still called all five of its roll calls `partial`.
- On nets, a device joined the target of a notice three minutes after that was cancelled, and stayed `pending`. So did devices that had been reassigned out of an issuer's division.
- On nets, a whole roll call lacked for 6 s two devices whose links their new crew had up. The crew had their sessions, but not yet their cards.
- On nets, a single resource never linked again after its division's relay was replaced at a new address. It lacked three standing orders.

## Cause
None has been traced.

## Fix
None.

## Test
None. `b69c6d1d` has unfinished tests, and the scenario of swarm seed 1580430.
