Status: fixed

# One missed clearing sent all of a device's again

## Found by
A model testing from outside, on real processes.

## How it showed
A device had 2,500 cleared maydays. A crew-mate was off for 20 s and missed one more. It then caught up for 260 s, and sent and got 320 kB.

## Cause
A comparison had one digest for all of a device's clearings, as they are on disk and memory must not grow with them. Any difference sent them all, both ways.

## Fix
Once a device has more than 64, a hash of each mayday's id puts its clearing in one of 256 shares, and each share has a digest. The usual splitting of ranges
finds those that differ. A device with fewer keeps its one digest. The disk is read once for all the shares that differ in a tick.

## What failed
- A digest for each block of numbers. Maydays share their numbers with telemetry, so nearly each would have its own block, and memory would grow with the season.
- Exchanging the sets of cleared numbers. That needs paging, and another round trip before a link is level.

## Cost
Up to 256 digests in memory for each device with over 64 clearings. A missed clearing still brings a 256th of the others. In the test the mate's links carried 2.7 kB after
2,500, and 13 kB when the missed one was the 65th, as the two ends then lay their digests out differently. What a comparison covers has changed, within wire 4.

## Test
`many_clearings::a_team_mate_that_misses_one_of_a_device_s_many_clearings_catches_up_in_time`, with 64, 65, 650 and 2,500. With one digest it fails at 65. On real processes the mate is now current after 4 s, and sends 2.9 kB.
