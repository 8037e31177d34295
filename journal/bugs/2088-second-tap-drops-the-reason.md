Status: fixed

# 2088: A second tap on Unable removed the reason

## Found by
A model testing from outside, in Chromium against real nodes.

## How it showed
Command lost the reason, and the phone had never shown it.

## Cause
An answer replaces the last one with its reason, and the button sent none.

## Fix
The page reads the reason from the device's own roll call whenever `answer_version` changes. It shows it, and sends it again with the same answer.

## What failed, or was set aside
Ignoring a tap on the answer that stands was set aside: what is on show may be behind, and the last tap must win.

## Cost
One more local read for each answer.

## Test
In `crates/console/tests/cards.test.js`: "a reason is shown on the phone, and outlasts a second tap on Unable". It failed on the released build.
