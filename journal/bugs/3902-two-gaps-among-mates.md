Status: open

# 3902: With no relay, mates shut out a newcomer from another division, and forget a dead caller's signature

## Found by
A second reader, in the fixes of [3921](3921-mates-serve-a-revoked-radio.md) and [3923](3923-mates-keep-a-mayday-from-command.md).

## How it showed
- A radio that joins from another division while no relay is in range gets no evacuation or mayday from its new mates. The promises say that crew-mates give each other those.
- A mate that restarts can't hand in the mayday of a caller whose radio has died. If every mate restarts before one regains a relay, command never hears of it.

## Cause
A device holds the revocations of its own division alone, so it takes no other radio for a mate. And it keeps a caller's signature in memory alone.

## Fix
None yet. The signature should be saved with the mayday. For the first, a radio could carry its division's signed and dated word that it serves.

## Test
None is expected to fail. `a_radio_that_another_division_has_revoked_gets_nothing` would pass with no revocation, for the same reason, so a fix must also test the honest radio.
