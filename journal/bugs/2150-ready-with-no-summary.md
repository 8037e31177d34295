Status: fixed

# 2150: A node says that it is ready, and refuses a summary as catching up

## Found by
A test that failed after a change of timing.

## How it showed
An emptied radio was `ready` 0.3 s after its start, and answered `catching_up` for its crew's summary.

## Cause
A node waits for the summaries of the units above it that are in reach. The advert that says which those are had been lost, and the comparison ended before its next copy, so it waited for none.

## Fix
A live upstream counts as in reach, whatever its advert has said so far.

## Cost
Such a node is ready a second or two later.

## Test
`criticals::no_number_of_starts_loses_an_event_or_fills_memory` failed so, and passes with the fix. It meets that loss only by its draw.
