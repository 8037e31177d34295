Status: fixed

# 1673: A node changed the baud of a port that another had

## Found by

A model that [read the code against what it relies on](../outside-assumptions.md).

## How it showed

A second opener of a locked port was refused, but left it at 9,600 baud in place of 115,200. It tries twice a second, so one node with a wrong address would have kept another off the air.

## Cause

`serial2` applies the settings as it opens a port, and we took the lock afterwards. Settings belong to the port, and not to the descriptor.

## Fix

The port is opened with its settings kept, then locked, and then set.

## Test

`a_port_that_another_program_has_keeps_its_baud` failed without the fix.
