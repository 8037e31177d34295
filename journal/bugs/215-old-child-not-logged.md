Status: fixed

# An upgraded parent logged nothing about old children that could not link

## Found by
A model testing from outside, on real processes.

## How it showed
`ic` was upgraded and its division was not. Neither log said why there was no link, in 200 s.

## Cause
The old child kept its session, as it can't read today's resets, and so never dialled. The parent saw only unreadable frames, 82 in 30 s, and told its terms only in answer to a hello.

## Fix
After 32 resets to one address with no hello from it, every fourth gives way to the terms. Wire 3 answers with its own, and wire 2 with its old reset. Both were logged within about half a minute.

## What failed
Answering hellos that seem damaged, on a guess that old ones fail today's parity. They don't, and none was ever sent. The counters showed that at once, and should have been read first.

## Cost
Up to 64 counts in each node. A peer that has missed 32 resets gets a quarter fewer.

## Test
`a_peer_of_an_older_wire_that_heeds_no_reset_is_told_our_terms_and_gives_itself_away` in `crates/link/tests/link/refusals.rs`.
