Status: fixed

# 763: A unit whose parent keeps fading stays catching up

## Found by
`a_start_catches_up_on_a_detour_though_its_parent_keeps_coming_and_going`, after other changes had redrawn its losses. It had passed by luck: of 24 seeds, only 4 were ready within 30 s, and most needed a minute or more.

## How it showed
An emptied division finished its comparison on a detour, and had heard every unit after 23 s. It went back to its parent, whose link worked for 3 s in 15, and went on refusing reads.

## Cause
To become ready, a node had to be level with an upstream at the very moment when it had all that its children hold. The children came in a moment after it had left the detour.

## Fix
Having been level counts for the rest of the start. A ready node may change its upstream anyway, and whether its picture is current is judged apart from this. All 24 seeds are now ready after 21 to 24 s.

## What failed
Staying on the detour until ready was considered, and not built. It would have needed one more time limit.

## Cost
None.

## Test
That test, unchanged.
