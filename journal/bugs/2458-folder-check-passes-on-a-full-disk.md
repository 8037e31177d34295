Status: fixed

# 2458: The check of a new folder passes on a full disk

## Found by
A model that read the code of `10142a9f`. We then reproduced it on that build's processes.

## How it showed
With no room for a byte, `enrol --replace --out` enrolled the new radio, and then could not make its folder. The roster uses the same check.

## Cause
The check made an empty file, which fits on a full disk.

## Fix
It writes a copy of the shared files to that file.

## What failed
Nothing.

## Cost
A few more kilobytes are written for each folder. The check reserves no room, so a roster can still fill the disk half way. It then stops, and the next run goes on.

## Test
`no_radio_is_shut_out_for_a_replacement_whose_folder_has_no_room` in `whole_incident.rs` has the steps that failed on `10142a9f`.
