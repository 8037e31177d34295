Status: fixed

# A node panicked, and again at each start, when a set of numbers was too long for one item

## Found by
A model testing from outside, on real processes. The same crash for a sweep was a lead from reading, and was then shown in virtual time.

## How it showed
A crew held 12,500 cancelled commands whose numbers alternated with another team's. A device with one command of that stream joined it, and it exited with
`no item takes 255 frames`. A division with 25,000 standing and 25,000 expired commands in turn did the same as it swept them.

## Cause
Nothing limited a stream's length, so nothing limited the sets of its numbers in a sweep or in the answer about strays. The outbox took for granted that every item fits 255 pieces.
An item between 32 KiB and that limit was sent, and dropped as malformed.

## Fix
- A stream ends at 4,096 commands, or with the batch that passes that. The next names it, as after a restart. Any set of its numbers then takes a few kilobytes.
- A stream of an earlier release may be longer. Its sweep takes as many more numbers as fit, and the rest stay. The answer about strays lists what
  fits, and the asker sends the commands that it leaves out.
- The outbox counts an item of over 32 KiB in `items_too_long`, and does not send it. A gap that is lost this way gives way to the commands themselves (bug 102).

## What failed
- More pieces. A sweep goes whole each time that it grows, so one of 100 kB would take every link under its issuer a minute in every ten.
- Only limiting the sweep. A stream whose sweep was full would never lose another command.

## Cost
One more stream for each 4,096 commands of a start. A sweep of over 32 KiB that an earlier release has already signed is not sent, so
the nodes that lack it keep its ended commands. No format changed.

## Test
`long_items::an_issuer_sweeps_all_that_has_ended_however_many_commands_stand_in_between`,
`a_node_says_what_it_holds_of_a_stream_whose_numbers_are_too_scattered_for_one_item`, and in `sync/sweep.rs` sweeps of 17,000 and 170,000 runs.
