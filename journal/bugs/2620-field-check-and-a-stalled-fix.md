Status: fixed

# 2620: The field check blames a radio that takes an area order while its disk stalls

## Found by
A second reader of the [short field check](../ci.md#a-short-field-check).

## How it showed
By reading. On a busy machine, a radio far outside an area could rightly take the order and fail the check.

## Cause
The manual binds a radio whose disk has stalled on its newest fix for 6 s. `_lacked_a_fix` knew only of a minute with no fix, and of [a refused one](2380-field-check-and-a-refused-fix.md).

## Fix
It also accepts a fix of this start of this radio that had waited 6 s, and still waited, at some moment between the issue and the read.

## Cost
A client can't tell a stalled disk from a paused process, so a fix that a pause holds up for 6 s excuses that radio too.

## Test
`test_an_area_binds_a_radio_only_while_its_disk_stalls_on_a_fix`. A shorter stall, an earlier one, a later one and another radio's excuse nothing.
