Status: open

# 2039: An advert of over 32 KiB is not sent

## Found by
Reading, in [the search for caps](../caps.md).

## How it showed
It has not been reproduced on whole nodes. An advert that names every other one of 40,000 devices as a guest is not sent, and one with 5,000 such guests is. That link would not become level until they were fewer.

## Cause
An advert is one item, and its sets of devices are not paged.

## What failed
Nothing was tried.

## Test
`open_an_advert_goes_though_every_other_device_is_a_guest`, in `peer/outbox.rs`, is expected to fail.
