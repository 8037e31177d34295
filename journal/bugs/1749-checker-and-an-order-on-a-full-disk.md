Status: fixed

# 1749: The checker takes an order for saved on a disk that had no room

## Found by
Swarm seed 1747955.

## How it showed
A division gave a notice while its only team was dead, and then lost its disk. Only `ic` had shown the notice. Its disk was full from before the issue until its next start. The checker called the notice lost.

## Cause
The checker. Promise 13 holds for a node whose disk survives and had room, and for commands it checked only the first.

## Fix
A sighting counts only if that node can have saved it before its next start, by the test that inbox entries already had.

## Test
The checker's `an_order_outlives_its_issuers_disk_only_if_the_node_that_showed_it_had_room`. If the disk has room again before the restart, the order is still owed.
