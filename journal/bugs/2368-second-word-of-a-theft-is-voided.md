Status: fixed

# 2368: The deputy's word of a theft was undone by revoking the other post

## Found by
A model testing from outside, on real processes.

## How it showed
Both posts had called a relay stolen, and `ic` was then revoked. The stolen relay cleared a mayday and gave an order, with no doubt.

## Cause
A post signed no list for a key that had one already, though that one could be voided. It is the mistake of [2205](2205-post-revoke-undoes-the-deputys-word.md) again.

## Fix
It signs a copy of each list that another relay has signed.

## Cost
Each such list is kept twice.

## Test
`new_relays::after_a_thief::a_relay_that_the_deputy_called_stolen_stays_so_when_the_same_word_of_a_thief_is_voided`.
