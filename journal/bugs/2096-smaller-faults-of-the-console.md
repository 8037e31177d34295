Status: fixed

# 2096: Eleven smaller faults of the console

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
See the table.

## Cause
| Fault | Cause | Fix |
| --- | --- | --- |
| A polygon that was closed on its first corner "crossed itself" | the press became one more corner, a little past the first | a press within 12 px of the first or the last corner adds none |
| An empty area got no warning | only a unit's question had one | both share it |
| With an area drawn, a list stayed at "Counting…", and sent 481 previews in 4 s | the two took turns in a cache of one | the cache goes by address |
| A reassignment offered a list, and refused it | the list did not depend on the kind | it is neither offered nor counted |
| A corrected name was refused again | see [2081](2081-question-counts-fewer-than-it-sends.md) | |
| A page with no node opened an order as a blank panel | nothing was drawn before the first read | it has the order as last listed, and says that the roll call can't be read |
| "Heard in the last minute" was beside "Longest unheard: 62 s" | the first ignored the age of the summary | it covers the second |
| With no fix, a phone left out "No contact" | presence came only with `nearest` | it reads the roster, and also names those with no position |
| A sent message's receipt was off the screen | the card came below the button | it is scrolled to, once |
| "Try again" stayed on a cancelled order | the problem outlived the buttons | it goes with them |
| A team-mate's cleared mayday vanished | only open ones were drawn | the node is asked why it left, and a card says so |

## Fix
See the table. The last fault had a worse twin: a mayday also vanished, on phones and on units' pages, when its caller was moved to another team, and that looked like a clearing.
Both now say that it may still be open.

## Cost
None.

## Test
`questions.test.js`, `cards.test.js` and `messages.test.js` in `crates/console/tests` cover each, and each of those tests failed on the released build. The empty area shares its test with the closed polygon, and the moved caller with the cleared mayday, so those two were not seen to fail by themselves.
