Status: fixed

# 511: `ic` gives an all-clear while it knows that a division is cut off

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
From about 10 to 50 s after a cut, `ic` knew that it could not reach a division, but said "No mayday is open." while one was.
`5f514d1` is wrong too, so the fix of 501 is incomplete.

## Cause
The list of maydays judged what is below by presence alone, and a device stays present for 58 s after it was heard. So a crew also gave an
all-clear while its link to a device was down.

## Fix
`partial.out_of_reach` names the nearest units below to which there is no path, as it does for commands. On a unit, `partial.absent` also counts the
devices of those, and a crew's own, for which no live link vouches. A change in those wakes held reads.

A dead crew whose devices are all heard through others is still named. That is the safe answer, as its disk may have the last copy of a mayday.

## What failed
The units alone would have left the same gap for one device. Counting every device that no link vouches for was built first. With 144 devices
on reference links and no fault, `ic` then called a whole crew out of contact in 11 of 900 reads. So the units above a crew still learn of one
lost device from presence.

## Cost
Nothing on the air. `absent` can exceed the roster's count for up to a minute. No node can know of a cut before its link times out.

## Test
`no_unit_gives_an_all_clear_once_its_status_shows_a_link_below_it_down` cuts each tier in turn, and failed before the fix.
On real processes, `ic` gave an all-clear in 107 of 107 reads with the link down before the fix, and in none of 109 with it.
