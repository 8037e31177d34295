Status: fixed

# 729: Eight smaller faults of the console

## Found by
A model testing from outside, in the console.

## How it showed
See the table.

## Cause
See the table.

## Fix
| fault | cause | fix |
| --- | --- | --- |
| Reports showed a cleared mayday as open | an event has no end | the page asks the node about each mayday that the open list lacks, and says "cleared" only if the node holds the clearing |
| banners lost line breaks | their text was not styled as words | it is, and so is a mayday's |
| a search gave blank counts | summaries were read only for unfolded units | they are also read for the rows that a search draws |
| a device's card opened off the screen | it lies on the map, which was scrolled away | 1024 px now has three columns, and on narrower screens the card is fixed to the screen |
| "may not have been saved" stayed under a saved answer | only the next answer removed it | it is hidden while the node shows that very answer |
| a revoked radio offered answers | the card never looked | it says to answer by voice |
| raw ids | a clearing's text names its mayday, and a gateway tags its calls | both are left out when shown, as are ids among a doubt's names |
| "issued time unknown" | a phrase that fitted only some sentences | "issued at an unknown time" |

## What failed
Calling a mayday cleared because the list lacks it was ruled out on paper: it may only have left with its caller.

## Cost
While Reports is open, up to ten reads a second until each unlisted mayday has been asked about. A search reads one summary for each parent of the rows drawn. Nothing on the air or the disk.

## Test
`desk-view.test.js`: "Reports tells…", "a banner keeps…", "a search gives…" and "a device's card opens…". `phone-view.test.js`: "an answer whose reply was lost…", "a revoked radio offers no answers" and "people are shown no ids…". All fail on `ab17874`.
