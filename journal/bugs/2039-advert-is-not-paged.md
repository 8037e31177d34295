Status: open

# 2039: An advert of over 32 KiB is not sent

## Found by
Reading, in [the search for caps](../caps.md).

## How it showed
It has not been reproduced. It needs many thousands of scattered guests or devices on detours behind one link, which would then not become level until they were fewer.

## Cause
An advert is one item, and its sets of devices are not paged.

## What failed
Nothing was tried.

## Test
There is none yet.
