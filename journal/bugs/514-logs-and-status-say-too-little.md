Status: fixed

# 514: An empty log has no warning on a stale node, and a status changes with no new revision

## Found by
A review of every sentence for an empty or complete result, and the property test of revisions once it covered every read.

## How it showed
`inbox` and `events` printed an empty table with no `STALE` on a node that was catching up. A spare link went down, or a child became a
spare, and the stream did not name `status`.

## Cause
Pages of the logs have no `stale`, and the verbs did not ask the status. A spare link goes down with time alone, which no change names.

## Fix
Both verbs print `STALE` by the status, but for `events --follow`, whose readers take each line for an event. The review of revisions also looks at each link's role and state.

## Cost
`events` makes one more call, unless it has `--json`.

## Test
`an_empty_log_says_that_its_node_has_yet_to_catch_up` and `whatever_changes_a_reply_wakes_those_who_wait_for_it`, which both failed before the fix.
`no_reply_passes_for_whole_on_a_node_that_is_cut_off_stale_restored_or_beside_the_issuer` checks the fields that the verbs and pages go by, and found nothing.
