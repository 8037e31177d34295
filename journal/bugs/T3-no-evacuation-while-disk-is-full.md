Status: fixed

# T3: Handsets get no evacuation while the radio's disk takes no write

## Found by
A model testing from outside.

## How it showed
The node listed an evacuation as standing, and its handsets heard nothing until there was room. It was seen once.

## Cause
The gateway took orders only from the inbox, which is on the disk.

## Fix
An evacuation that binds the device, and that a list which is not stale has had for 45 s with no inbox entry, goes out as a
repeat.

## What failed
Sending it at once would pass by the device's checks of order and age, which take up to 40 s.

## Cost
Such an evacuation is 45 s late. Other orders wait for the disk.

## Test
`an_evacuation_that_never_enters_the_inbox_goes_out_as_a_repeat` in `crates/tak`. It has not been run on a full disk.
