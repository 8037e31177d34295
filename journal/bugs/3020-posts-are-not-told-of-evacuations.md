Status: fixed

# 3020: `ic` is not told when the deputy cancels its evacuation, or when a division gives one

## Found by
A model that used the pages as a safety officer would.

## How it showed
Only the deputy's page was alerted.

## Cause
A page told only of orders from the units above it.

## Fix
Every evacuation of another unit is news, and so is every cancellation of one. A list does not say who cancelled, so the page marks its own cancellation as read. One from the command line is therefore announced too.

## Test
Two tests in `alerts.test.js`, which fail on `431e3c65`.
