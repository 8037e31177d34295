Status: fixed

# 2421: The console of a unit whose name another shares showed no new order

## Found by
A model testing the clients from outside, on real processes. It was wrong in 3 runs of 3, and right in its control.

## How it showed
Two posts that were apart each added a crew named Hot. That crew's page then showed no evacuation, only that it was not updating. One crew's radios could not send it a message.

## Cause
A read by name was refused whenever two units had the name, even if only one was in the node's view. A message took the later of the two, wherever it was.

## Fix
In a read or a message, a shared name means its only bearer that is the node itself, or above or below it (`find_near`). That mends every client at once.

## What failed, or was set aside
The page could have left out its own name, but the command line, the gateway and a parent's page ask in the same way. Changes to the tree still refuse a shared name, and so do reads on a node that has both bearers below it.

## Cost
None.

## Test
`in_a_read_or_a_message_a_shared_name_means_the_one_unit_that_is_above_or_below` in `units::conflicts` failed before.
