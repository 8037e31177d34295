Status: fixed

# 2099: A newcomer to a moved crew takes a notice of its old chain

## Found by
A model that read the journal, the reverts and the tests of `a63f5bab`, and ran nothing. It is the rest of [1745](1745-checker-and-a-newcomer-to-a-moved-team.md).

## How it showed
A radio of the crew's old team missed the crew's move, joined that crew, and showed the old division's notice to it as `applied`.

## Cause
The radio held the notice, as it does all of its team's orders. By its own tree it had moved within that team, so it showed the notice at once, with no neighbour in reach.

## Fix
After such a move, a radio shows the notices that newly bind it only once a unit has vouched for them. A unit does not vouch for one that the radio does not need by that unit's tree. Our first try had only this second half, and changed nothing.
If an evacuation or a reassignment newly binds it too, it shows them all at once, as before. With no neighbour it can't know of the move, and the evacuation must not wait.
To make every notice wait for a comparison with the new crew would have held up the evacuations behind it.

## Test
`units::former_issuers::a_newcomer_to_a_moved_crew_takes_no_notice_of_its_old_chain`, which failed before the fix.
