Status: open

# T4: A restored folder lets a revoked handset in again

## Found by
A model testing from outside, as a lead from reading the code.

## How it showed
A certificate was revoked, the gateway's folder was put back from a backup, and the handset connected.

## Cause
A revocation is the removal of a file in that folder, and nothing else knows of it.

## Fix
None. The docs say to repeat revocations after a restore.

## What failed
Any record beside it is restored with it, as the node's own store is. A fix needs revocations that the incident replicates and the
gateway waits for, and a gateway that waits keeps 911s out while it is cut off.

## Cost
None.

## Test
`test_open_a_restored_folder_keeps_a_revoked_handset_out` in `interop/test_tak_places.py`.
