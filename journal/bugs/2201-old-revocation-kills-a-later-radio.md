Status: fixed

# 2201: An old revocation shut out the radio that the other post gave out later

## Found by
A model testing the operator's tools from outside, on real processes: the outside case `old_revocation_kills_the_other_posts_replacement`.

## How it showed
A cut-off `ic` revoked a lost radio. The deputy later gave that name a new one. When `ic` returned, it revoked the new radio by itself, and the next evacuation was whole without its holder.

## Cause
A post revokes each radio of a name whose enrolment did not know of its revocation ([793](793-revoked-name-stays-live.md)). With one post, such an enrolment is earlier. The other post's may be later.

## Fix
It does so only for its own enrolments, and for those that the other post [dates as earlier](2216-second-revocation-is-overruled.md). Any other radio is served, with the doubt `maybe_revoked` on every node, until a person revokes or replaces it.

## What failed
The rest of 793 stays: one post revokes a name on one disk, enrols it on another, and goes back to the first. That disk sees just what it would if the enrolment were from a disk that it had lost before.
To doubt both would let a forgotten radio of a revoked name work after any restart of the post, which is far likelier than two swaps of a disk with a revocation that never left it.

## Cost
A radio that the other post gave out before the revocation, and unseen, must be revoked again if either post has restarted since.

## Test
`enrol::two_posts::a_revocation_that_was_cut_off_spares_the_radio_that_the_other_post_has_given_out` failed without the fix.
