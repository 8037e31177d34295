Status: fixed

# 2111: The checker expects a retirement to take a radio whose last known crew was moved out

## Found by
Swarm seeds 91001052, 93001911 and 94000688, at `a63f5bab`.

## How it showed
A radio went from one crew to another inside a unit. A post moved its first crew out, and then retired the unit without it. In 93001911 that was 1.3 s after the radio's move, with its team's uplink cut. In the others it was 28 s and 58 s after, behind cuts and emptied disks.

## Cause
The checker. It saw that the radio had been in the unit all along, as its first crew had yet to save the move. But the post still had it in that crew, which on paper was elsewhere. This mirrors [1746](1746-checker-and-a-retired-former-crew.md).

## Fix
A retirement must list a radio only if every crew that the post may have it in is in the unit. A radio that is not listed stays on the roster, and is judged as before. All three seeds pass.

## Test
The checker's `a_retirement_may_spare_a_device_with_its_former_crew_only_until_the_post_must_know_that_it_has_left`. It is still wrong if another crew was moved, or after 60 s with a path.
