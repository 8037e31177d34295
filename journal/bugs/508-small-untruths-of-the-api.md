Status: fixed

## Found by

A model testing from outside.

## How it showed

A device's page of events was 290 KiB. `summary --stale` and `HEAD /` were refused. Calls that were refused at the limit on connections were
not counted.

## Cause

The server joined slices up to a size of its own, and looked only after each. A summary that had not come was an error whatever was asked.
Only GET was let past the token. The server's refusals never reach the node, which keeps the counters.

## Fix

The server takes the node's page size, and stops before a slice that would pass it. A stale summary has the roster's count and no age. HEAD
goes as GET does. The server's count is added to `requests_busy`.

## What failed

Nothing else was tried. A slice whose events are far longer than those before it can still take a page to twice its size.

## Cost

A page of events on `ic` ends at 1 MiB in place of 16, so a bulk reader makes more calls. Its rate was not measured.

## Test

`a_page_that_is_made_of_slices_keeps_to_its_size`, `a_device_that_has_heard_no_one_gives_a_stale_summary_if_asked_to`,
`replies_have_their_statuses_and_bodies` and `connections_past_the_limit_are_refused_until_one_closes`.
