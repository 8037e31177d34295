Status: fixed

# 791: Cancelling an order erased `shown_unsaved`

## Found by
A model testing from outside, on real processes.

## How it showed
Two radios on full disks showed an evacuation. Once it was cancelled, the roll call no longer said that they had.

## Cause
The list was worked out only for an order that was not cancelled.

## Fix
It now names those who showed the order unsaved and have yet to confirm its cancellation. The command line says that they may still obey it.

## Cost
None.

## Test
`slow_disks::orders::a_radio_that_showed_an_order_unsaved_is_named_so_until_it_confirms_the_cancellation` failed without the fix.
