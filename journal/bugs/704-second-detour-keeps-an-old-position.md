Status: fixed

# 704: On its second detour, a crew keeps a caller's old position

## Found by
A model testing from outside, on real processes.

## How it showed
A radio could hear only another crew of its team, so its own crew got its reports from above. That crew's uplink failed for the second time, just as the radio made its last report.
The crew went round by its standby, and kept the earlier position in its map, its summary and the mayday, with no mark, for as long as the detour lasted.

## Cause
The report had been queued on the dead uplink. On a first detour the comparison brings it, as the units on the way lack the track altogether. On a second they still have their copies,
and the digest of a device's latest track had only its id and rank.

The checker missed it for a reason of its own. It required the newest position only at the check, and the heal before that lets each radio report to its own crew again.

## Fix
The digest also has the track's state, unless that link has carried this state or is about to (`telemetry/carriage.rs`). [The options](../tracks-in-comparisons.md) have an entry of their own.

The checker now requires a quiet device's last position during the run too, on every ancestor and in every list of its maydays, once it has had a path for 60 s. A history that ends in a heal can't show
"for good", so the result counts as late, which is a fault unless a link is bad. The swarm has a plot for it, in which a full disk keeps the device quiet.

| swarm seeds 1 to 1,500 that draw the plot | seeds | that show the bug |
| --- | ---: | ---: |
| with the fix switched off | 59 | 5, of which 3 have no bad link |
| with the fix | 59 | 0 |

Only a sample of random nodes is read during a run, which is one reason why so few show it.

## What failed
Nothing that was built.

## Cost
Counted: nothing on the air for tracks that a link keeps up with, or that are at rest and equal. In a new session, up to 96 tracks that have yet to go up can differ, and each then goes down once too, at about 25 B.
Listing a track takes three more look-ups in memory.

## Test
`spare_paths::behind`, the checker's `a_caller_s_last_position_is_due_a_minute_after_it_has_fallen_quiet`, and the scenarios `170`, `192` and `784` in `scenarios/once-failed/`, which failed with the fix switched off.
The planted bug `compare-no-state-of-a-track` is that switch.
