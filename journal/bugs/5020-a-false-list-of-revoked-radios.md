Status: open

# 5020: A stolen relay can keep an evacuation from an honest radio, by listing it as revoked

## Found by
A model that read the journal and the code at `32c7234d`.

## How it showed
A captured relay's copy of an order comes first, and lists an honest radio as revoked. That radio lacks the order for a minute. If its relay loses the way up within that minute, it lacks it until contact returns.

## Cause
[The list is not signed](../orders-and-revocations.md). That note calls this a limit, but also says that a signature would tell a false list from a true one.

## Fix
None yet. A signed list of revoked radios, which names the post, would also end [5021](5021-a-revoked-radio-gets-later-orders.md).

## Test
`open_bugs::thefts::open_a_captured_relays_false_list_of_revoked_radios_keeps_an_evacuation_from_no_one`.
