Status: open

# 2099: Faults that were found by reading, and not yet tried

## Found by
A model that read the journal, the reverts and the tests of `a63f5bab`, and ran nothing.

## How they would show
Each is to be reproduced and fixed, or refuted, and then gets a file of its own. A number is that of the bug whose rest it is.

| | what goes wrong | lead |
| --- | --- | --- |
| 1745 | A newcomer to a moved crew takes an order of its old chain. | Let notices wait for the new crew's word. |
| 402 | A replacement obeys a reassignment that had been overruled. | |
| 720 | After two lost disks, an older undated position can beat a later one. | Extend `maybe_elsewhere`. |
| 1061 | The day's roster can order one move twice. | Go by the receipt. |
| presence | A radio showed a cut-off crew-mate as present after 63 to 68 s. | Age presence on the way down. |
| cues | `in_reach` and a message's receipt may change with no new revision. A tester saw the second. | |

## Test
None.
