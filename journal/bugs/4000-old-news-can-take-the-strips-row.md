Status: fixed

# 4000: On a page that has just opened, old news can take the strip's row from new

## Found by
Tracing two browser tests that failed by chance ([3900](3900-a-browser-test-heard-the-last-tests-evacuation.md)).

## How it shows
Cancel an evacuation, report an injury, and then open `ic`'s page in a browser that has read neither. The grave row says "Cancelled: Evacuate", and the injury is only counted in the button beside it.
It is still in that button's list and under **Reports**. An injury that comes once the page has loaded takes the row.

## Cause
The strip orders its items by when the page first drew each (`news.js`). While a page loads, that is the order in which its reads return. A cancellation has no age to sort by.

## Fix
A cancellation that the page's first read already has comes after everything else.

## Test
The first in `plain.test.js`, which holds that read until the injury is on show.
