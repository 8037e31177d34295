Status: fixed

# 2804: A mayday that was cleared on a thief's radio stays closed

## Found by
A model that tested the operator's tools, on real processes.

## How it showed
A stolen `ic` replaced a caller's radio, and the thief cleared the mayday on the new one. After `post revoke` the true radio was back, but every unit said that no mayday was open.

## Cause
A radio's clearing was checked against its enrolment only when it came. After a theft, a node weighed again only the clearings that units had signed.

## Fix
The same pass now checks the signature of each clearing that a later radio made. That no longer holds once its certificate is void, and the mayday opens again. The pass runs at each start too, so a crash can't lose it.

## What failed
Nothing else was tried.

## Cost
After a theft, each start checks two signatures for each such clearing. It reads the table of clearings once, where it read it once for each stolen relay.
The mayday comes back with no `stolen_clearing` doubt, as that names a unit.

## Test
`new_relays::voided_radios::a_mayday_that_was_cleared_on_a_thiefs_radio_opens_again` failed without the fix. It also requires that the clearing stands if the enrolment is kept.
