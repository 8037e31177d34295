Status: fixed

# 3570: Four faults that the checks would miss

## Found by
A model, by [reading the tests and judges](../review-of-nets-safety-and-leaders.md). None is a known fault of the node.

## Fix
| What would have been missed | What catches it now |
| --- | --- |
| Any node answers `outcome_unknown` | It is wrong, unless the call was a leader's or the node's disk failed during it |
| A radio has only the old route when its replacement is cancelled, and is not told | The checker requires a cancellation in that inbox |
| The daemon fails to mark a client's batch for the second sync | A test lists a real node's syncs, and requires one of `last-commit` before each reply |
| A leader's account goes wrong amid moves and failures | The step `account` takes a `leader`, and `--answers --leaders` draws such steps. The checker lets one override only what that radio had read |

The bench's leaders read no roll call, so an account that rightly overrides an `unable` is still covered only by the fixed tests of [3560](3560-leaders-late-account-hides-an-unable.md).

## Test
The checker's `an_unknown_outcome_is_right_only_from_a_failing_disk_or_a_leaders_radio` and `a_radio_that_has_only_the_old_route_must_be_told_when_the_replacement_is_cancelled`.
`failing_disks::a_clients_write_is_confirmed_only_once_the_record_of_its_commit_is_synced`, and `safety::judged::a_leaders_late_account_amid_a_move_keeps_the_promises`.
