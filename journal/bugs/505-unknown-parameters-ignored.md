Status: fixed

## Found by

A model testing from outside.

## How it showed

A cancel with `{"target": "one crew"}` cancelled the order for everyone, `POST /v1/commands?expires_s=5` stood for ever, and
`/v1/status?unit=d1` gave the status of `ic`.

## Cause

Only a call with an extractor for the query or the body looked at it.

## Fix

Every call of the table of routes refuses a parameter or a body for which its row has no place.

## What failed

Refusing `{}` and `null` as bodies was rejected, as many clients send one with every POST and they ask for nothing.

## Cost

A client that adds a parameter of its own to a POST or to `/v1/status` now gets 400, as it did from the other reads.

## Test

`refusals_name_the_cause`.
