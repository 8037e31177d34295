Status: open

# 2099: Faults that were found by reading, and not yet tried

## Found by
A model that read the journal, the reverts and the tests of `a63f5bab`, and ran nothing.

## How they would show
Each is to be reproduced and fixed, or refuted, and then gets a file of its own. A number is that of the bug whose rest it is.

| | what goes wrong | lead |
| --- | --- | --- |
| 1745 | A newcomer to a moved crew takes an order of its old chain. | Let notices wait for the new crew's word. |

## Test
None.
