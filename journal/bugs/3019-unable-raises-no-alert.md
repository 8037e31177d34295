Status: fixed

# 3019: An `unable` raises no alert, and the roll call opens on "No one is missing this order"

## Found by
A model that used the pages as a safety officer would.

## How it showed
A firefighter answered that the road was cut. Command's page showed a red count on the order's card, and its roll call opened on a tick.

## Cause
Only orders, maydays and reports were news.

## Fix
Each person who is unable is a story in the strip, with the reason, and sounds. It goes by name: one by count would miss a second person who became unable as the first accepted. That costs a read of the roll call when the counts change, and every 5 s while anyone is unable. With no one pending, a roll call opens on the unable, and its empty first list says how many they are.

## Test
Two tests in `alerts.test.js`, which fail on `431e3c65`.
