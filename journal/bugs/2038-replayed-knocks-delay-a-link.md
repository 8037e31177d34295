Status: open

# 2038: Copies of a knock delay a link that only its upper end can open

## Found by
Reading. The manual had it as a limit.

## How it showed
It has not been run on real processes. A unit test shows that copies of a recorded knock, from 32 addresses or more, push the true knocker's address out before it is dialled.

## Cause
A knock proves nothing, so a node keeps the latest 32, and dials them all.

## What failed
Nothing was built. A longer list only needs more copies, and each entry costs a hello on a slow uplink. To answer each knock at once has the same cost, with no bound.
A signed count in each knock would let the caller keep only the first copy of each. That needs a count that outlives the knocker's restart on an old disk, which no node has.

## Test
`open_copies_of_a_knock_do_not_crowd_out_the_true_one`, in `driver/switch/knocks.rs`, is expected to fail.
