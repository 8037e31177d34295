Status: fixed

## Found by

A model testing from outside.

## How it showed

After 200 standing reassignments, `ic` listed neither a new notice nor an evacuation whose cancellation two devices lacked. After 200
cancelled notices, a phone listed no standing notice. This file is of the node's side.

## Cause

The 200 were cut from one ranking, in which a standing notice and a cancelled evacuation came among the dead notices, below every
reassignment.

## Fix

Each kind and state takes turns at the 200 places, newest first, and cancellations that a device lacks have their own turn. The newest 150
standing evacuations need no turn. `standing` says how many stand, so a client can tell when some are left out.

## What failed

Any single ranking lets a flood of one rank hide all below it.

## Cost

Past 200 commands, a read works out the roll call of each cancelled one. Time was not measured.

## Test

`no_flood_of_one_kind_of_order_hides_another_from_the_tallies`, and "past 200 orders the newest of each kind stay listed" in `lists.test.js`.
