Status: fixed

# 520: Some sentences claim more than the node knows

## Found by
A second review of every sentence for an empty or complete result. A model testing from outside read the last case in the code.

## How it showed
- `maydays` on a crew said "No mayday is open." while the next crew had one, and `orders` did likewise.
- `inbox` listed an expired or swept order as any other, and a repeat of one with "Act on it".
- A roll call said "No one has answered “unable”." and "No one moved away before it came." while devices that could have done either were behind a ridge.
- On a cut-off crew, `roster` gave the rest of its division as not present, and `summary ic` gave everyone as present, with no word of the cut.
- `maydays` put a call of unknown age last, if the list had several pages.

## Cause
The sentences left out what the read covered, or took what had not arrived for what had not happened.

## Fix
Below `ic` an all-clear names its unit. `inbox` asks the tallies what has become of each order. While anyone is pending, a roll call's other lists say only
that this node knows of no one. `roster` and `summary` print `CUT OFF`. `maydays` keeps the node's order.

## What failed
Nothing.

## Cost
`inbox` can't say what became of an order that is not among the 200 tallies, unless all that stand are.

## Test
`an_all_clear_names_the_unit_that_it_covers`, `the_inbox_says_what_has_become_of_an_order`, `an_empty_list_is_no_all_clear_for_those_out_of_reach` and `every_page_of_maydays_is_listed_and_each_mayday_once` in `claims.rs`,
and the last of `orders.test.js`. All failed before the fix.
