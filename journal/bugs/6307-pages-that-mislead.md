Status: fixed

# 6307: Smaller things on the pages that misled

## Found by
A model that used the pages in Chromium.

## How it showed
- A cut-off phone's answer looked as if command had it. So did the clearing of its mayday.
- A team-mate's mayday looked surely open with no relay in reach (part of 5006).
- A leader's refused request stayed under the order that mended it, and "Given" above a cancelled one.
- A leader could not see or take back an account, and the rows to tick were 32 px high.
- A leader's phone showed no mayday until it had every page, and read only the first unit that it led.
- An older browser got a blank page.
- A cancelled evacuation never listed the not safe. A cancellation showed as an id. **Where I am** hid that it had no fix. An empty **Account for** gave no reason. `safe` with a mayday open showed as Accepted with no reason.
- TAK said only `ENDED` of a route whose change had expired on its way.

## Cause
None of these states had words of its own.

## Fix
Each has them now. A leader's first page of maydays is shown at once, and older pages are read beside it.

## Test
`plain.test.js`, `overtaken.test.js` and `an_order_that_has_expired_keeps_the_nodes_note`. The empty **Account for**, the rows' height and the leader of two separate units have none.
