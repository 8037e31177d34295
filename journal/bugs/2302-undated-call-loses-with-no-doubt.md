Status: fixed

# 2302: A caller was shown at another disk's position, with no doubt

## Found by
Reading, as the rest of [720](720-old-position-outranks-the-newest.md). A test then showed it.

## How it showed
A radio called mayday on an empty disk, and restarted out of contact, so the call had no age. Only the call got through. Every unit gave an earlier disk's position as `last_position`, with no doubt.

## Cause
No node can put those two in order, as the call's disk may be an old one that was put back. That is what `maybe_elsewhere` says. But the doubt went only by the ranks of tracks, and this start's track never came.

## Fix
A start that is known only by its call counts too. A unit gives the doubt if another start has that rank. A team-mate has no tracks, so it gives the doubt unless the position that it shows was taken after the call came.

## What failed
To send the doubt down with the position was weighed, and not built. It costs a byte in every mayday, and would have to go again whenever a track changed it.

## Cost
After a plain restart, a team-mate that gets the call and a later position together has the doubt until the radio next reports a position.

## Test
`last_word_positions::a_caller_is_not_shown_at_another_disks_position_without_a_doubt` failed without the fix.
