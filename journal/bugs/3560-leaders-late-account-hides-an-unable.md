Status: open

# 3560: A leader's delayed account hides a later "unable"

## Found by
A model, by [reading the code](../review-of-nets-safety-and-leaders.md). It has not been run.

## How it would show
A leader's radio is out of reach of its relay, and the leader accounts for someone. That person then answers "unable", which reaches the relay. The radio is back within five minutes, and its request is taken.
The person is now accounted for, and off the list of those who are not safe. A removal that was given meanwhile is overridden too, and the account looks up to five minutes fresher than it is.

## Cause
An account names each "unable" and removal that its writer knew, and any other ends it. `signed_account` in `writer/accounts.rs` takes those, and the time, from the relay as the request arrives. The leader may have known none of them.

## Fix
None yet. The request should name the "unable" answers and removals that its radio had read, and its age. Until then, the relay could refuse a leader's account of anyone who has either.

## Test
None. The swarm draws no account by a leader.
