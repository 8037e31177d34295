Status: open

# 2371: A post's revocation, and a failed link between the posts, take too much memory

## Found by
Reading. Both were then shown in the simulator.

## How it showed
A radio kept 212 B of a post's revocation, and 1,412 B if that post had enrolled 50 radios in another division. With the posts' link down, one of two divisions held the tracks of both.

## Cause
The list of what stays valid is split by digest, so every node needs every part. A division that joins the posts is the deputy's upstream, and so holds all that the deputy needs.

## Fix
None yet. The list could be split by division, with revocations and certificates asked for when a visitor comes. The posts' session could pass through a division as sealed packets.

## What failed
Neither was tried. Each is a new protocol.

## Test
`open_a_radio_keeps_no_more_of_a_posts_revocation_for_the_enrolments_of_other_divisions` and `open_a_division_that_joins_the_posts_holds_no_other_divisions_records`, in `open_bounds`.
