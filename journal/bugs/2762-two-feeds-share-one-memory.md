Status: fixed

# 2762: Two feeds shared one memory, and a cleared mayday stayed on the server

## Found by
A model testing `b305e18f` from outside, on real processes.

## How it showed
Feeds of two divisions ran beside `incident/`, each with only `--api` and `--token`. After a restart of both, one of two cleared maydays was cancelled on the server.

## Cause
With no `--node`, a feed took the folder of `ic` for its node's. Its memory is named by the server alone, so each feed wrote over the other's.

## Fix
A feed takes that folder only if its token is that node's. It also locks its memory, so a second feed that would share it is refused at its start.

## Cost
Two feeds to one server that share a node's folder or `--certs` now need a folder each. One that wrongly used the folder of `ic` takes its memory along (2767).

## Test
`interop/test_tak_two_feeds.py`.
