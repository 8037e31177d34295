Status: fixed

# 2380: The field check blames a radio that takes an area order after refusing a fix

## Found by
Seed 11 of the plan `links-tree`, at `c94cbeba`.

## How it showed
A radio 85 km outside the area had an unwritable disk for one second. It refused its fixes, and took the order.

## Cause
The judge. It knew only one way to lack a fix, which was a minute without one. Since [2007](2007-full-disk-spares-a-radio.md), a radio that has had to refuse a fix no longer knows that it is outside.

## Fix
`_lacked_a_fix` also accepts a fix that this start of this radio refused with a 507. It must be later than the last that was saved before the issue, and earlier than the read. Another rule already faults a 507 from a disk with room.

## Test
`test_an_area_binds_a_radio_whose_disk_has_refused_its_last_fix`. An earlier refusal, a later one and another radio's excuse nothing. The record of seed 11 was not judged again.
