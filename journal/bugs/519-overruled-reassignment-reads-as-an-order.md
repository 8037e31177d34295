Status: fixed

# 519: An overruled reassignment reads as a plain order

## Found by
A model testing from outside.

## How it showed
A reassignment lost to another move, and so moved no one. The radio's page, its command line and its TAK chat all still said to go to that crew.
So they did for one that the radio had obeyed before a later move, for one that it could not put in order, and in `orders` for one that its crew got before it joined.

## Cause
Such an order still stands, and only the roll call said what had become of it.

## Fix
On a device, a standing reassignment that leads to another crew than its own has `unmoved`, and a `note` with what its holder should do. The writer's own test
decides between `overruled` and `undecided`. The page strikes an overruled order out, `inbox` and `orders` print the note, and a handset gets a new chat when it changes.

## What failed
Putting it in the inbox's entry was ruled out on paper, as an entry never changes and the outcome does.

## Cost
`inbox` makes one more call, unless it has `--json`. With `--follow` it shows an entry as it was when printed. The page takes no answer to an overruled order.

## Test
The three tests of `unmoved` in `api_overview.rs`. The first of `orders.test.js`, which also runs the verbs, and `interop/test_tak_moves.py` failed before the fix.
