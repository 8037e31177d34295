Status: fixed

# 728: A roll call hid who had accepted, and a reload lost it

## Found by
A model testing from outside, in the console.

## How it showed
Those who accepted were only counted. The bar was green for a receipt. A reload closed the roll call, and turned **Evacuate** from the chosen unit back to everyone.

## Cause
The page had no list for `accepted_names`, one colour in its bar, and its choices only in memory.

## Fix
There is a list of those who accepted. The bar is green for them alone, red for the unable, and grey for a bare receipt. The tab's own storage keeps the reader's choices.

## What failed
These were ruled out on paper. The address after `#` carries the token. Storage that tabs share would let one tab change whom another evacuates.

## Cost
Nothing on the air or the disk.

## Test
`desk-view.test.js`: "a roll call names those who accepted…" and "a reload keeps the roll call on show…". Both fail on `ab17874`.
