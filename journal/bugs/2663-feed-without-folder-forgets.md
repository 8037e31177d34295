Status: fixed

# 2663: A feed with only a token never cancelled a mayday that was cleared during its restart

## Found by
A model testing from outside, on real processes.

## How it showed
The server got no cancel in 65 s, and its alert lasted 24 hours (2 of 2).

## Cause
The feed's memory is in its node's folder. With only `--api` and `--token` it had none, and only the log said so.

## Fix
Such a feed keeps its memory in the user's state folder, under the node's address.

## What failed
Refusing to start without `--certs` was weighed. It would break feeds that run today.

## Cost
The feed writes a file under `~/.local/state`. If it has no home that it can write to, it warns and forgets as before.

## Test
`test_with_only_a_token_it_cancels_a_mayday_that_was_cleared_during_its_restart` in `interop/test_tak_server.py`.
