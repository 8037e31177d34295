Status: fixed

# 3021: A live evacuation sits above a strip that says "New: Cancelled: Evacuate"

## Found by
A model that used the pages as a safety officer would.

## How it showed
On a phone the row had no room for the old order's words, so it read as the end of the evacuation on show.

## Cause
The story had the same title whatever else stood, and one line.

## Fix
While another evacuation stands, the row says "Other order cancelled", is not red, and gives the old order's words a line of their own. The old card says that another still stands.

## Test
A test in `alerts.test.js` at 320 px, which fails on `431e3c65`.
