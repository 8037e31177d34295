Status: open

# 5021: A revoked radio can still get later orders

## Found by
A model that read the journal and the code at `32c7234d`.

## How it showed
It gets them from a crew-mate that has missed the news. It also does if a radio carries the order and over 32 have been revoked since, or after the theft of any post.

Two things are akin to it (5022), and [security.md](../../docs/security.md) states both. A captured mate can offer an ended evacuation or a cleared mayday. A relay on an old disk obeys a removed leader until it has caught up.

## Cause
Mates trust any radio that they don't know to be revoked, and a radio passes on only the names that an order signs. For 5022, nothing proves that a record is fresh.

## Fix
None yet. See [5020](5020-a-false-list-of-revoked-radios.md).

## Test
`open_bugs::thefts::open_no_mate_gives_a_revoked_radio_an_order_that_follows_its_revocation`, which passed when the mate had the news. 5022 has none.
