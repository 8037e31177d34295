Status: fixed

# 720: An old move took a target's name off a roll call

## Found by
The swarm, in seed 77203162 of 12,000.

## How it showed
`ic` gave a notice on an empty disk, and named a radio as pending. When its roll call stopped being stale, the name was gone. The radio was in the target, and later confirmed.

## Cause
The radio had left its crew before the order, and come back 2 s later. The crew was behind a ridge, so only the first move reached `ic`. With everyone known to have left, the crew counted as heard, and that ended the stale time for which `ic` kept such names.
The checker was right.

## Fix
After the stale time the name goes to `maybe_left`. It stays there until every unit in the target is in reach and caught up with, and the radio, if it is below the issuer, has been in contact for 10 s (`sync/listed/possible.rs`).

## What failed
Saving the name with the receipts was ruled out on paper. Every radio that had ever left the target would have stayed in doubt for good, for each order of an emptied issuer.

Contact was first told by the time at which a radio was last heard. That moves only with its readings, so the doubt never ended for a radio that reports nothing. Unbroken presence now counts too.

## Cost
Nothing on the air or on disk. A wait for an order that was given on an old or empty disk exits 3 while such a radio is silent. A restart of the issuer forgot the doubt, until bug 1723's fix saved it with the receipts.

## Test
`roll_calls::an_old_move_takes_no_name_off_the_roll_call_while_the_device_may_have_come_back` fails with the planted bug `drop-a-name-that-may-have-come-back`. The seed passes too, but other changes have redrawn its losses.
