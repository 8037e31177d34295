Status: fixed

# 6001: Each route had its own people

Covers safety 1, 2, 9 and 10, ledger 1, 8 and 14, depot 1, and heavy H1 and H2.

## Found by
Models testing real processes from outside. The exhaustive test found the radio that had left, and came back on a disk with only the old route.

## How it showed
A changed route reached no newcomer once its unit had been moved, and the team said "No order stands". After a season's moves it was too long to send. Someone who had left by one rival never got the other.
A change of route dropped from the roll call those who were revoked, retired, or had left a list. So did a new radio outside the area. With thousands of maydays, long chains of routes froze `ic`.

## Cause
Binding went by the first order's issuer, and delivery, lists and the ground by the route's own. A route's roll call read only its own receipts. It followed only those who had shown an order that it replaced. It signed every departure that was proved earlier. `Replacements::all` sorted every pair of routes, for each mayday and link.

## Fix
`Evacuations` links all routes, and `Entry::first_order` gives each the same scope. `roll_of_other_routes` adds their names. Whoever has shown any route, on any radio, is bound by all and is never `outside`. Every issuer of a route holds all its roll calls.
A route signs only what the first did, and later proofs go in its receipts. Withdrawn routes have an index. A unit that lacks a replaced radio's receipts says that its roll call is partial, and so does an issuer whose route's unit has been moved away.

## Cost
Each route repeats the proofs of earlier departures, at about 4 B each, as receipts that hold up no order.

## Test
`orders/routes/people.rs`. H2 has no test of its own.
