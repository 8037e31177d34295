Status: fixed

# 613: A retry passes for an order with another expiry, and a full browser sends no answer

## Found by
A second reader of the fixes of 608 and 611. Both then showed in a real browser.

## How it showed
A notice was tried with no expiry, then with one, then with none again. Only the second try was saved, and the console took it for the third.
A browser whose storage was full could neither sign in nor send an answer.

## Cause
`savedAlready` compared every field but the expiry, which a tally lacked. Nothing caught an error of `localStorage`.

## Fix
A tally has `expires_s`, and every field of the order is compared. `storage.js` keeps in memory what the browser refuses. In such a browser,
a reload forgets the token, and the key of an answer that is still on its way.

## Cost
About 17 bytes in each tally.

## Test
"an earlier try with another expiry does not pass for the order" and "a browser whose storage is full signs in, and sends an answer", in
`writes.test.js`. Both failed before the fix.
