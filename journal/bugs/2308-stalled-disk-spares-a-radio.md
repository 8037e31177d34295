Status: fixed

# 2308: A radio with `--gps` on a stalled disk was spared inside an evacuated area

## Found by
A model that tested real processes from outside.

## How it showed
An engine stood 200 m outside an area when its disk stalled. It drove in, and was told only 635 m inside. Until then it was `outside` on a whole roll call.

## Cause
[2007](2007-full-disk-spares-a-radio.md) let a fix bind while it waits for the disk. But the GPS reader gives the next fix only when the last is answered, so the node got one fix, from outside. A stall is no refusal, so the saved fix spared the radio for its 60 s.

## Fix
Once the newest fix that a radio was given has waited 6 s for the disk, the radio no longer knows where it is. An engine at 15 m/s needs longer to cross the margin.

## What failed
To let the GPS reader send without waiting would mend only that client.

## Cost
A stall of over 6 s evacuates such a radio, wherever it is. The entry has `maybe_outside`.

## Test
`audiences::fixes::a_radio_whose_client_waits_for_a_stalled_disk_is_bound` failed without the fix.
