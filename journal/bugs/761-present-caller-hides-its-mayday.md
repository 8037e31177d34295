Status: fixed

# 761: A list passes for whole while a caller that shows as present still has its mayday

## Found by
A model testing from outside, once. On flaky links, a team's list was neither `stale` nor `partial` while it lacked a mayday that was 97 s old.

## How it showed
We cut off a radio, had it raise a long mayday, and 90 s later gave it a quarter of a second of contact. From 12 s after that, a list was whole without the mayday.
That fits the report, whose own history we did not have.

## Cause
A radio's frames say that it holds back an old mayday ([513](513-all-clear-after-a-return.md)), and that makes lists partial. The mark lapsed with the link, after 10 s. The same frame made the radio present for 58 s, so nothing else made them partial.

## Fix
A radio's mark lasts for as long as any node can show it as present by that frame, which is 75 s, and its crew keeps it as a neighbour until then.

The mark is only in the crew's memory, so at first a restart of the crew within that minute brought the false all-clear back. A unit now keeps the mark of a unit below for 75 s too, if that falls silent or its session ends.
Saving the mark on the crew would not have done, as it may come back on an old disk.

## What failed
300 runs of 400 s with random cuts, one-way cuts and heavy loss never showed it. Their contacts lasted a second or more, which is enough for a short mayday. Reading the rules for a way in which presence outlives the mark found it.

## Cost
Lists stay partial for up to 75 s if the radio has meanwhile delivered its mayday through another crew, or if a relay restarts while old maydays are crossing.

## Test
`maydays::flaky`, which failed before the fix. Its runs with a restart failed without the second part.
