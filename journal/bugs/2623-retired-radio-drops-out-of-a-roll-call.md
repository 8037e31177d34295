Status: fixed

# 2623: A cut-off, retired radio drops out of an area's roll call

## Found by
The [swarm](../swarm-with-every-option.md), with seed 2620200. [This scenario](2623-2620200.toml) is what is left of it after shrinking.

## How it showed
A crew was cut off and then retired. `ic` swapped between two disks every 3 s, and gave an evacuation of an area on each start. A later read of one roll call had one of that crew's radios as neither applied, pending nor left, though an earlier one had named it.

## Cause
A radio that has yet to save its retirement is on an evacuation's roll call by the tree alone, and only the issuer's list keeps it there afterwards.
The issuer listed such radios as it gave the order, or as a retirement came. It took a retirement of its own that came back from a neighbour for an old one, and listed no one.
A radio's word that it was outside did not keep its name either.

## Fix
At every tick, an issuer lists the retired radios that its standing evacuations await, once it has heard a unit above them (`sync/retirees.rs`).
A revoked or retired radio that has said that it is outside stays on the roll call, whoever has listed it.

## Cost
A few bytes of receipts for each such order.

## Test
`roll_calls::retirees::a_cut_off_retired_radio_stays_in_the_roll_call_of_a_post_that_swaps_disks` plays the scenario under 64 seeds, and failed without the listing.
`an_emptied_post_keeps_the_name_of_a_retiree_that_confirms_without_the_order` sets it up with no draw.
