Status: fixed

# 2803: More forms of a stray target or option pass for an order's words

## Found by
A model that tested the clients on real processes.

## How it showed
`order evacuate A AND B Leave now` left B out, and so did `+`, `&` and a semicolon. A pasted `--preview` with minus signs or two dashes gave a real order.

## Cause
The guard knew only a small `and`, commas, and one dash of two kinds.

## Fix
It takes those joints in any case, and any run of hyphens and dashes that is not all ASCII.

## What failed
Our first fix dropped the joints before it looked for a name, so a crew called `Search & Rescue` passed for words. A second tester found that. The guard now tries the words as they were typed too.

The first tester also noted that `say` sends a pasted option as text. We left that, as a warning or a mayday must not be refused for its words, and the reply claims no receipt.

## Cost
None.

## Test
`interop/test_order_words.py` has five more cases, and failed without the fix. A second test there has names with joints.
