Status: fixed

# 2383: A post never gets back a retirement that only another division holds

## Found by
Swarm seed 2380587, with areas, messages and every change to the tree, at `10142a9f`.

## How it showed
`ic` added a team to a division that was cut off, retired it, and was put on a disk from between the two. At the check, `ic` listed the team as serving, and the other two divisions had it as retired.

## Cause
To another division, an added unit that has been retired is history, which no comparison lists. `ic` listed the addition and sent it down. A node answered such an offer with the retirement only if it came from below.

## Fix
It also answers an addition from above that it knows to be history.

## What failed
The first fix answered any change from above that was history. A unit that is retired and then called gone has two retirements, and the two ends answered each with the other for ever. Lists of orders stayed `behind` in seed 2380122. No answer is an addition, so the present rule ends.

## Cost
One retirement for each such offer.

## Test
`units::settling::a_post_on_an_old_disk_gets_a_retirement_back_from_another_division` fails without the fix.
