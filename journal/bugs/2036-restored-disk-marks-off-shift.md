Status: fixed

# 2036: A disk that was put back marked a working person as off shift

## Found by
Reading, as the case that [the design](../off-shift.md) left. It was then shown in the simulator.

## How it showed
A radio out of range said off, on and off. It ran on an older copy of its disk, where its holder said on. The first disk was put back, and every node had the holder as off shift, with no doubt.

## Cause
The higher version wins, and the first disk had counted further.

## Fix
A word of *on* leaps 256 versions once it has left the radio. The disk that is put back then meets a higher version that differs, and so is unsure.

## What failed
To leap whenever the link seemed level let the first disk leap too, as it had yet to notice the cut. Always to wait until the word has left would send each such card twice through its division, every morning.
So it leaps at once if the link is level and no earlier card waits. A rest remains: the first unheard word is *on*, in the seconds before a dead link is noticed, and an *off* follows it.

## Cost
A byte or two on a card, and a second card when *on* was said out of contact.

## Test
`duty::a_disk_that_is_put_back_with_words_that_never_left_it_marks_no_one_off_shift` failed without the fix. With an empty disk in place of the copy it passed before, as that start finds its disk old.
