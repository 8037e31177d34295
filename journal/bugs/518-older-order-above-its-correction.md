Status: fixed

# 518: After a restart, the console puts an older evacuation above its correction

## Found by
A model testing from outside.

## How it showed
An issuer ordered a unit south and then north. After a restart of the node, its page had the first order on top.

## Cause
Tallies were sorted by time. A restart leaves only a bound for each time, and those need not be in order.

## Fix
Tallies take each issuer's order from the same place as the list of commands (`views/orders.rs`), and times decide only between issuers. So does the choice of
the 200 that are listed. If the issuer has lost its disk and the ages are gone, nothing gives the order. The tally then has `unordered`, and the pages and `orders` say so.

## What failed
Nothing.

## Cost
Each read of tallies walks the node's streams of commands once. It was not timed.

## Test
`an_issuer_s_later_order_is_tallied_first_whatever_a_restart_does_to_the_ages`, which failed before the fix, and `a_tally_whose_place_is_a_guess_says_so`.
`orders.test.js` and `a_list_of_orders_says_where_its_order_is_a_guess` show the words.
