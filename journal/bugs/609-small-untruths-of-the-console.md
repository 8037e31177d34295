Status: fixed

# 609: Four small untruths of the console

## Found by
A model testing from outside, in the console.

## How it showed
A narrow page said "Ordered to evacuate" when one device was. "For over 3 min" showed at 2 min 10 s. A reload kept 100 reports, not 200. A new notice was listed below every cancelled evacuation.

## Cause
The reminder ignored the target. The time was rounded up, as ages are, and ran from the last contact. `after=recent` goes back 100. Ended evacuations outranked all notices.

## Fix
The reminder tells the whole unit from a part. The time is rounded down, and runs from when the page first saw the cut. The page asks for `after=recent:200`, which the node now takes.
Notices and ended evacuations share a rank, the latest news first. After a reload that is the order of issue, as a tally has no time of cancellation.

## What failed
These were ruled out on paper. Raising `recent` to 200 would change what other clients get. Reading the whole log would cost a season of events at each load.

## Cost
Not measured.

## Test
`lists.test.js`: "a narrow page says…", "a time that is said to be over…", "a page that has just been opened…" and "the latest news comes first…".
