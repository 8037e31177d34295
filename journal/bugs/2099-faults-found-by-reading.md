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
`units::former_issuers::open_2099_a_newcomer_to_a_moved_crew_takes_no_notice_of_its_old_chain` reproduces it, and is expected to fail. A radio of the crew's old team misses the move, joins that crew, and shows the old division's notice to it as `applied`. No fix has been tried.
