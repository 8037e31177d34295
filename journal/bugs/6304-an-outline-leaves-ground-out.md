Status: fixed

# 6304: An area left ground out, or was refused

## Found by
Models that tried published perimeters, and the shell's wildcards.

## How it showed
1. A ring that went twice round a fire lost its middle, and the verb said that it covered all.
2. A polygon whose first ring is a spot fire was refused. Two of 170 published perimeters are so.
3. `--area a.geojson b.geojson` took the second file for the order's words.

## Cause
Rings were filled by the even-odd rule, and the bounds were those of the first ring. The check for stray words knew only names.

## Fix
Each ring is filled by itself, with all that it goes round. It is a hole only if it lies in a part, and what of it sticks out is covered: the first version went by 32 of its points, and a tester drew a finger between two. The non-zero rule alone would not do, as a track that turns back winds its middle zero times. A word that is a file is refused.

## Test
The tests in `outline.rs`, and `interop/test_order_words.py`.
