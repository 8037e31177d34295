Status: fixed

# 1360: The checker held a cancellation to a name that only a stale read had given

## Found by
One draw of `scenarios/once-failed/3590.toml`, on a build with other timing.

## How it showed
A team started on an empty disk, gave a crew a notice, and cancelled it before it was ready. The checker wanted a device to be pending that cancellation, though it had left the team two minutes before the issue.

## Cause
The checker's, as far as we can tell. An empty disk has everyone at home, and a stale roll call keeps such a name until the device's later cards have had their chance (`sync/listed/possible.rs`).
The rule for a standing order lets a name go if only stale reads gave it. The rule for a cancelled one did not.

That rests on the run's packets and on the two rules. Its clients' history was not kept, and later builds don't draw it again.

## Fix
A cancellation's roll call may drop a name that no current read has given, if the device can't have been in the target at any time since the issue.

## What failed
Nothing else was tried.

## Cost
The rule is looser, by that one case.

## Test
`a_name_may_drop_out_of_a_cancellation_only_if_it_was_stale_and_the_device_had_gone_before_the_issue`, among the checker's histories. It still flags a name that a current read gave, and a device that left just after the issue.

## A second reading
A second reader, a model, rejected this excuse: the fault was the node's, and is [1265](1265-cancellation-drops-an-early-name.md). The change to the checker and its test are reverted.
