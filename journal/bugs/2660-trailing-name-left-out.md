Status: fixed

# 2660: A name after `--and B` joined the order's earlier words

## Found by
A model testing from outside, on real processes.

## How it showed
`order evacuate A Leave now --and B C --wait` exited 0 with the words "Leave now C", and C had no order (6 of 6). A pasted `—preview` gave a real order.

## Cause
The parser joins all loose words, wherever they stand. The fix of 2073 looked for names only at their start.

## Fix
Words that an option splits in two are refused. That needs no look-up, so it catches a mistyped name too. So is a single word that begins with a dash and a letter.

## What failed
Refusing words that end with a name was weighed. It would refuse `follow d1-s1-c2`, and miss a mistyped name.

## Cost
A command line that splits its words on purpose must put them together.

## Test
`interop/test_order_words.py`.
