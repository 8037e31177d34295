Status: fixed

# 2821: A team never returned to its division's true relay

## Found by
A model testing from outside, on real processes.

## How it showed
A stolen `ic` replaced the only division's relay, and the team linked to the new one. After `post revoke`, the team had no link for 130 s and its radio had no evacuation, though the true relay was running, in 4 runs of 4.

## Cause
The team ignored the resets of a relay that it held to be replaced, so it sent no hello, which alone drew the revocation. Its enquiries named a key that no other unit knew any longer, and got no answer.

## Fix
The revocation now answers an enquiry that names an unknown key or a later address (`link/src/enquiry.rs`), and a request for a key. A dialler sends that request to a replaced relay once the successor has been silent for 20 s (`link/src/endpoint.rs`). While a replacement awaits its part of the revocation, the resets of every relay of that unit count.

## What failed
Nothing else was tried.

## Cost
While a replaced relay runs on and its successor is silent, a reset draws a request of 208 bytes, at most once a second.

## Test
`a_team_that_took_a_thiefs_relay_for_its_only_division_returns_to_the_true_one`, in `crates/sim/tests/cluster/new_relays/voided.rs`. It failed without the fix.
