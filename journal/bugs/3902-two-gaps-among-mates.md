Status: fixed

# 3902: With no relay, mates shut out a newcomer from another division, and forget a dead caller's signature

## Found by
A second reader, in the fixes of [3921](3921-mates-serve-a-revoked-radio.md) and [3923](3923-mates-keep-a-mayday-from-command.md).

## How it showed
- A radio that joins from another division while no relay is in range gets no evacuation or mayday from its new mates. The promises say that crew-mates give each other those.
- A mate that restarts can't hand in the mayday of a caller whose radio has died. If every mate restarts before one regains a relay, command never hears of it.

## Cause
A device holds the revocations of its own division alone, so it takes no other radio for a mate. And it keeps a caller's signature in memory alone.

## Fix
The caller's signature is saved in the mayday's row, and the copy of the mayday that was kept beside it in memory is gone. So a mate that has restarted hands it in, and hands it on in its next huddle too.

A device on a net is now sent every revocation, as units are, and takes any radio for a mate that it does not know to be revoked. [The journal](../gaps-in-reach.md#a-mate-from-another-division) has the options.

## Test
`crew_mates`: `a_dead_callers_mayday_outlasts_a_restart_of_every_mate_and_is_handed_on_and_in` and `a_radio_that_joins_from_another_division_shares_evacuations_and_maydays_with_its_new_mates`.
`a_radio_that_another_division_has_revoked_gets_nothing` now fails if other divisions' revocations are kept from devices.
