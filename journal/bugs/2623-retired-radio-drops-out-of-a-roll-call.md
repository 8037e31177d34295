Status: open

# 2623: A cut-off, retired radio drops out of an area's roll call

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2620200. [This scenario](2623-2620200.toml) is what is left of it after shrinking.

## How it showed
A crew was cut off and then retired. `ic` swapped between two disks every 3 s, and gave an evacuation of an area on each start. A later read of one roll call had one of that crew's radios as neither applied, pending nor left, though an earlier one had named it.

## Cause
The node is at fault, though we have not found where. Both radios were `pending` until their crew came back. Within 3 s of that, each left `pending` and entered no list, and the roll call was whole with 22 of 22. The manual keeps such a radio under `released`.

## Fix
None has been tried.

## Test
`open_2623_a_cut_off_retired_radio_stays_in_the_roll_call_of_a_post_that_swaps_disks`, which is expected to fail.
