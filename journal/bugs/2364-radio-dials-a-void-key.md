Status: fixed

# 2364: After `post revoke`, a radio never linked with its own working crew

## Found by
A model testing from outside, on real processes.

## How it showed
A thief at `ic` replaced a crew's relay. A radio had that change in its key, or from another crew. Two minutes after the revocation it still had no link, no evacuation, and no way for its mayday.

## Cause
The radio dialled only the void key, and a revocation came only over a link.

## Fix
A unit that can't read a hello now answers with the short part of each post's revocation, in turn with its own new key. A node that has that part, and lacks the one that rules on its unit's last replacement, dials every key that the unit has had (`Topology::awaits_ruling`).
The link then brings the rest.

## What failed
A part of the list can take 38 packets, so it can't go in place of a welcome. A short warrant for each void change would cover only those that the post knew of. Neither was built.

## Cost
If a relay and a post are both stolen, the thief can give a cut-off node only the short part, and so have it link with the old relay until the rest comes. That relay's new signatures still don't count.

## Test
`new_relays::after_a_thief::a_radio_whose_key_has_a_thiefs_replacement_of_its_crew_links_with_the_true_relay`.
