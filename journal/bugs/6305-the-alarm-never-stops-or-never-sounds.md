Status: fixed

# 6305: The alarm never stopped, or never sounded

## Found by
A model testing from outside, with mock buzzers.

## How it showed
1. An answer killed the run under way, whose pin stayed on.
2. What a run left in the background was never ended.
3. On a failed disk, which refuses each answer, it sounded for as long as the order stood.
4. The service could not reach a sound server.

## Cause
The runner signalled a group only when it cut a run short. Only a revoked radio counted as unable to answer. The unit lacked `AF_UNIX`.

## Fix
A run is left to finish, and its group is signalled 10 s after it began. To signal it when its leader exits would silence a program that plays in the background. The leader is reaped last, so that no other group can have its id. A failed disk sounds for a minute. The unit allows `AF_UNIX`, which was tried with the same filter put on by hand, and not under systemd.

## Test
`crates/cli/tests/alarm.rs`, and `an_evacuation_that_cannot_be_answered_sounds_for_a_minute`.

## Cost
The alarm can sound for up to 10 s after the answer. A node that stops within 10 s of a run takes a second longer.
