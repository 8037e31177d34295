Status: fixed

# 1501: The audit called a true receipt of a revoked radio wrong

## Found by
The short audit, on a crowded machine.

## How it showed
`ic` came out of a pause, revoked a radio, and gave three orders within 0.4 s. They reached the radio before its crew had the revocation. Their roll calls listed it under `released` with `had_order`, and `revoked_stay_uncounted` failed.

## Cause
The rule allowed a revoked radio only in the roll calls of earlier orders. The node lists any revoked radio that has had an order, as a roll call is evidence.
We weighed hiding it. Command would then not learn that a stolen radio had read the order. An issuer that has lost its disk also can't tell which of the two came first.

## Fix
The rule also allows a radio whose own inbox shows the order, if that was issued before its crews had shown that they knew. The manual says so.

## Test
`test_one_is_released_from_an_order_that_came_after_its_revocation` still fails a roll call that has no such cause.
