Status: open

# K35: A captured relay can confirm and clear for others

## Found by
It is the journal's own.

## How it showed
A captured crew confirmed an order for a device that was off, and `ic` counted it as applied. Another cleared a mayday of the next crew in its
caller's name, and `ic` stopped listing it.

## Cause
Receipts are sets of ids, which relays merge and no one signs. A device's own clearing is believed from any unit with no signature. A relay's key is
in every node's directory, so it can't be revoked.

## Fix
None yet. A clearing could carry its device's signature and certificate, as clearings are few.

## What failed
Signed receipts, judged on paper. A division of 2,000 devices would send 128 kB of signatures for each order, and its uplink carries 105 kB in a
minute. A tag of 4 B that only the issuer can check would take 8 kB, or 4.6 s, and was not built.

## Cost
None, as nothing has changed.

## Test
`open_a_captured_relay_cannot_confirm_for_a_device_that_is_off` and `open_a_captured_relay_cannot_clear_a_mayday_in_its_caller_s_name`, in
`open_bounds`, are expected to fail. Lies about ages and order have no such test.
