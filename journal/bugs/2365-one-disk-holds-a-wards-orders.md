Status: fixed

# 2365: One lost disk lost the orders to a radio that works for `ic`

## Found by
A model testing from outside, on real processes.

## How it showed
While a dozer was out of range, `ic` cancelled one evacuation and gave it another. `ic` lost its disk, and then had a whole list with the first standing and the second gone.

## Cause
[2050](2050-one-disk-holds-a-dozers-mayday.md) gave witnesses a ward's own records, and not the orders to it.

## Fix
A witness's side needs those too (`Interest::wants_body`). Its own list of orders leaves them out.

## Cost
Each order to a ward, and its cancellation, crosses each division's uplink once.

## Test
`units::hosted::the_orders_to_a_radio_that_works_for_ic_have_a_second_disk`.
