Status: open

# 6324: A wrong time server makes every fix old, and nothing says why

## Found by
A model testing from outside, on real processes.

## How it showed
A radio's clock follows a server that is 3 minutes fast. Its fixes have unknown ages, so it takes the evacuation of every area. No doubt names the clock.

## Cause
`Lag::made_by` trusts a synchronised clock over the receiver, as a steady backlog looks the same. That is the safe side, but the node should say that the two differ.

## Test
`test_open_a_synchronised_clock_that_is_steadily_ahead_of_the_receiver_gives_a_doubt`
