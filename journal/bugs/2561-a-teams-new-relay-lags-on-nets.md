Status: fixed

# 2561: In a large division on nets, a team's new relay does not catch up in time

## Found by
`scenarios/together.toml`, at `6c00bc3d`.

## How it showed
One team was still `catching_up` 130 s after the heal, with its summary frozen, and roll calls at `ic` were `partial` for want of it.
[One full division](2561-new-relay.toml) in which a team's relay is replaced, with no other fault, also left those roll calls `partial` at the check.

## Cause
There were two.

- A unit on an empty disk takes a slice of its division's roster from each child. On private links those cross side by side. On a net they cross one after another. With 20 teams, the new relay had the whole roster from above after 13 s,
  and its crews went on sending their slices for 48 s more. No crew counted as heard until its slice had crossed.
- A station dropped its turn on hearing any call, since a caller that cuts in voids the round. The stolen relay ran on, and called twice a second into its successor's rounds, which it could not hear. In the simulator the two never hear each other.
  One crew was called three times in 12 s, and took no turn.

## Fix
A unit that heads a net takes no slices, and does not wait for any. The call of a relay that a station knows to be replaced voids no turn.

With the first alone, the full division's new relay was ready after 102 s. With both, that scenario keeps every promise, in one run. `scenarios/together.toml` is too slow to have been run again,
so we don't know whether its team had the same trouble.

## Cost
A team's new relay on a net fetches the whole roster over its uplink. A station that has yet to hear of a replacement can take a turn from the old relay while another takes one from the new.

## Test
`net_starts::a_teams_new_relay_in_a_large_division_catches_up_in_a_minute_on_a_slow_net`. Its scenario failed before the fix, and with the first mend alone. It was not run with the second alone.
