Status: fixed

# 2059: An order's record gave a part as the whole

## Found by
A model testing from outside, with the outside cases `upkeep/archived_order_has_no_gap` and `stores/orders_record_hides_its_full_disk_gap`.

## How it showed
With `id`, the record had one late receipt, no order and no gap.

## Cause
The search began at the first line that was left, on the belief that no earlier gap could hide anything. A gap hides just those first lines.

## Fix
It begins there only if that is the order's own line, written in the start that gave it. Any other search by `id` gives every gap. That also covers an order or a mayday that was fetched again after a lost disk.

## Cost
Such a read looks at the index of every span, which was not timed on a season's record. It also shows gaps from long before the order, as no clock can rule them out.

## Test
In `record::hindsight`, `an_order_whose_first_lines_are_lost_has_the_gap` failed without the fix. Both cases are right. An older test now expects the first start's gap before a mayday's lines.
