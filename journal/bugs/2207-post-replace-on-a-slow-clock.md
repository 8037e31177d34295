Status: fixed

# 2207: `post replace` on a slow clock left the thief in command

## Found by
A model testing `a63f5bab` from outside, on real processes.

## How it showed
A relay made with `--out` was stolen. The next was made on a clock that had fallen back, and it was the one shut out.

## Cause
Relays are ordered by a serial, which came from the clock and from `nodes/ic`. `--out` leaves no trace there.

## Fix
The incident's folder notes each serial in `ic.serials/` before the relay is made. Two copies of that folder still go by their clocks.

## Cost
None. We first refused a folder that can't be written, which broke a key on a write-protected stick. The verb now goes by the clock there, and says so.

## Test
`each_new_relay_of_a_post_comes_after_the_last_whatever_the_clock_says`, which was written with the fix. The tester's script fails without the fix, and is right with it.
