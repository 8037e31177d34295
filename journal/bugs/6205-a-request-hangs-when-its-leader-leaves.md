Status: fixed

# 6205: A leader's order was neither given nor refused

## Found by
Swarm seeds 750119 (`--reach --routes --leaders`), and 77400219 and 77400338 (`--audiences --extras --routes --answers --leaders`). It was the first row of [4062](4062-late-results-that-are-not-traced.md).

## How it showed
The status had the request as still trying, for five minutes.

## Cause
In each, the radio or its crew moved to another division within seconds of the request. A radio sends a request only while its relay shows as in reach, and from another division it never does.

## Fix
Once the radio knows that it no longer leads the unit, it refuses each write that has not left it. One that has left goes on by way of the post, and the relay says what became of it.

Seed 750119 now passes. In the other two the refusal comes after the client's 10 s. It is in the radio's status, where the checker does not look, so that still calls them late.

## Test
`a_request_is_given_or_refused_when_its_leader_leaves_the_division` in `orders/leaders/lanes.rs`.
