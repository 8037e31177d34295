Status: fixed

# 2531: Watching crew-mates takes more air than it should

## Found by
`nearest::watching_nine_mates_all_the_time_takes_under_a_seventh_of_a_devices_air`, after a redraw of its losses.

## How it showed
Watching cost 59 B/s, against a limit of 57. Two of 24 seeds were over it.

## Cause
Each answer asked for a prompt acknowledgment, which took a frame of its own. When that was lost the answer went again, with a summary. 25 answers went 62 times.

## Fix
The answer's frame acknowledges the question, so its loss already draws the question again. It now asks for no prompt acknowledgment. In 24 seeds the mean fell from 41 to 25 B/s, and the worst from 61 to 37.

## What failed
A limit of one copy on its way changed nothing, as each had been given up for lost.

## Cost
If another frame acknowledges the question, a lost answer goes again later than it did.

## Test
That test, which failed before.
