Status: fixed

# 330: An UNABLE that waits through a reboot leaves "accepted" at command

## Found by
A model that tested a fix from outside, on real processes. It repeated, and its control passed.

## How it showed
A handset accepted an order and then answered UNABLE while the node was down. The radio rebooted with its gateway, which refused the UNABLE. Only a handset that connected again was told.
It came with the fix of 319, which named it as a cost.

## Cause
The gateway could not tell an ACCEPT that the UNABLE was meant to replace from one that was given after it, and always took it for the later.

## Fix
The gateway follows the device's answers, through whichever interface they come, and keeps on disk which orders were accepted. An UNABLE notes whether an ACCEPT stood when it came, and then
replaces it even after a restart. An answer from the disk is read back before it is confirmed, since the key of one from a backup saves nothing.

## What failed
Noting only the ACCEPTs that the gateway saves would miss one from the console. Nothing dates an answer at the node, so two histories still look the same: an ACCEPT that was given once more
after the UNABLE, and one that was not. The gateway takes the safe answer, UNABLE, and tells the handset.

## Cost
A held read of the revisions on a device, and a read of the tallies when a roll call changes. An ACCEPT that waited through a restart still replaces no UNABLE. An ACCEPT from another interface
that the gateway had not yet read when the node stopped counts as the later answer, and the handset is told.

## Test
`test_an_unable_that_waited_replaces_the_accept_before_it_but_only_once` and `test_an_unable_that_waited_replaces_an_earlier_accept_from_another_interface` in `interop/test_tak_memory.py`.
