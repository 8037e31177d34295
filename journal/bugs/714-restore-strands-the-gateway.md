Status: fixed

# 714: After a restore, the gateway loses a waiting emergency at its next restart

## Found by
A model testing from outside, with mounts made by hand.

## How it showed
The node's folder was moved aside and restored while its gateway ran. Under the unit's mounts the new folder was read-only to the gateway, and a 911 that waited for the node was lost when the gateway next restarted.

## Cause
`ReadWritePaths=` named the node's folder, and that mount followed the old folder when it was moved. Even with no mounts, the gateway wrote its memory only when that changed, so the new folder kept the backup's file.

## Fix
The unit may write `/var/lib/echelon`, which no restore moves. Each second the gateway checks that its file is the one that it wrote, and writes it again if not. It no longer makes the node's folder when that is missing, as a copy would then land inside it.

## What failed
`PartOf=` was ruled out on paper. It stops the gateway whenever the node stops, and ATAK sends an emergency only once and only while connected. The gateway's port must be open most of all while the node is down.

## Cost
One `stat` a second. The gateway can now write the folders of other nodes on its machine, whose keys it could read already.

## Test
`interop/test_tak_restore.py` makes the unit's mounts by hand, from the unit's own line, and fails on `ab17874`. It has not run under systemd itself.
