Status: fixed

# 1760: A roll call loses a name whose new radio's revocation overtakes its enrolment

## Found by
Swarm seed 1750227, at `23072b60` and again at `d1b75ae5`.

## How it showed
While the deputy was paused, `ic` replaced a radio and then revoked the new one. The deputy resumed, issued three evacuations, and awaited the old radio.
As it caught up 3 s later, the name left every list and `targets` fell by one. It came back only because the name got a third radio. In the test it is gone for good.

## Cause
An issuer lists a radio on its orders as a revocation takes it off the roster. This revocation came first, when the new radio was not on the roster yet, so it listed no one.
The enrolment then took the old radio off. A replacement lists no one for an order to everyone, as the new radio is awaited in its place, but that one was revoked already.

We first suspected `ic`'s return on an old disk at that moment. The test needs no lost disk.

## Fix
An enrolment of a radio that is already revoked lists the radios that it replaces (`sync/amend.rs`). It already did so for a retirement that had overtaken it.
The other way, to send the two in order, can't be relied on, as they may come from different neighbours.

## Test
`roll_calls::released::a_name_stays_if_its_new_radios_revocation_overtakes_the_enrolment`, which failed without the fix.
