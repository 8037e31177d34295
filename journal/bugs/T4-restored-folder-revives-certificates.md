Status: partly fixed

# T4: A restored folder lets a revoked handset in again

## Found by
A model testing from outside, as a lead from reading the code.

## How it showed
A certificate was revoked, the gateway's folder was put back from a backup, and the handset connected.

## Cause
A revocation was the removal of a file in that folder, and nothing else knew of it.

## Fix
On a device, a revocation is also a critical event, which `tak-cert` or else the gateway saves (`revocations.rs`). The gateway reads those before it listens and then every second,
and revokes what they name. So the radio's store mends a restored folder, and a restored radio gets the event back from its crew.

Still open: the handset gets in while the node is down, or is itself restored and has heard no one. It also does if the node never ran between the revocation and the restore, and `tak-cert`
then says to repeat it. A unit saves no events, so its gateway has no such record. A model testing from outside showed that a replacement radio has none either, as the events are its predecessor's.

## What failed
Any record beside the folder is restored with it. Until the radio hears someone, it is byte for byte what it would be had nothing been revoked, and then the handset's 911 must get in.
So that part has no fix. For a unit, a notice would carry the record, but it would go to every device's inbox. A new kind of replicated record was not attempted.
A radio gets only its own events back, so the gateway of a replacement has nothing to read. Shutting out every certificate of a folder that another radio has used would turn away the crew's 911s.

## Cost
One critical event for each revocation, which command sees as a report. A gateway with TLS makes two more local reads a second.

## Test
`test_the_radio_keeps_a_revocation_that_a_restored_folder_lacks` and `test_a_restored_radio_gets_a_revocation_back_from_its_crew`, and for what is open
`test_open_a_restored_folder_keeps_a_revoked_handset_out` and `test_open_a_replacement_radio_keeps_a_revoked_handset_out_of_a_restored_folder`, in `interop/test_tak_places.py`.
