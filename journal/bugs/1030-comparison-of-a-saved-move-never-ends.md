Status: fixed

# 1030: A radio that missed word of a saved move never caught up

## Found by
A test in which every node but an added deputy lost its disk. It failed once, passed after an unrelated edit, and then failed on 4 seeds of 250.

## How it showed
One radio stayed `catching_up` for good, and so did every unit above it.

## Cause
The move was signed by the deputy, and overtook the change that adds the deputy. The radio ended up with the move, but without the word that it had been saved. So it compared the move with
its roster, while its crew compared it last of all. Each round found that the crew lacked it, sent it, and began the roster again.

## Fix
A unit that is sent a move which it knows to be saved says so in answer.

## What failed
Nothing else was tried.

## Cost
One short item, when such a move is sent again.

## Test
`deputy::added::it_outlasts_the_loss_of_every_other_disk` has two of the seeds that failed. Other changes of timing may make them miss the case.
