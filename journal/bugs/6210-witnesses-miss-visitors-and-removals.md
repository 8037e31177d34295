Status: partly fixed

# 6210: Witnesses keep neither a revoked visitor nor a removed account

## Found by
A model that tested the fix of [6206](6206-ic-alone-holds-those-who-have-left.md) on real processes. `32c7234d` has both faults too.

## How it shows
There is no deputy. A division is retired as gone, and `ic` then starts on an empty disk. In each case `--wait safe` exits 0.

| before that | afterwards |
| --- | --- |
| A visitor from another division called mayday there, and its radio was revoked | Its mayday is lost |
| `ic` accounted for two people in one call, and took back the account of the one in that division | That person is accounted for again |

## Cause
By reading. `gone_with_their_relays` takes those whose home is in the unit, and those whom the retirement names. A revoked visitor is neither.
`wants_account` does not ask `keeps_for_ic`. So a witness keeps the account for the sake of its own radio, and no one keeps the removal.

## Fix
A witness now keeps the removals of those whom it keeps for `ic`, at one record each. No fix has been tried for the visitor.

## Test
In `units::last_holder`: `open_a_revoked_visitor_of_a_division_that_has_gone_home` and `the_removal_of_an_account_for_someone_whose_division_has_gone_home`.
