Status: open

# 6012: A new radio hides its holder's `unable`

## Found by
A model testing real processes from outside.

## How it shows
Someone answers `unable`, and their radio is replaced. They stay not safe, but as `lacks_order` or `no_answer`. An account that says it has seen no `unable` then covers them with no warning.

## Cause
Promise 7 lets a replaced radio's answer stand only if the order is not for the new one. `roll` carries over only an `unable` on another route.

## What to try
Let `Replica::unable_elsewhere` read the route's own answers too, for a radio that has been replaced. Promise 7 and the checker must then except `unable`. No fix has been tried.

## Test
`open_an_unable_stays_in_view_when_its_radio_is_replaced`.
