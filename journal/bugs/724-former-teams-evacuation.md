Status: fixed

# 724: A former team's evacuation looked like the present team's

## Found by
A model testing from outside, in the console.

## How it showed
After a reassignment a phone had two red cards, and the old one could be on top, saying "Act on it".

## Cause
The page never compared an order's target with the radio's present units.

## Fix
An evacuation or notice whose target is neither the radio nor a unit in its `chain` is marked as the former unit's. The evacuation is amber, comes second, and tells its holder to ask the crew boss. It stays, with its answers, as a person who changed crew on paper may be on the same slope. A radio with `maybe_crew` marks nothing.

## What failed
Using the status that the page already polls was ruled out on paper. It can be a second older than the list, and would then mark the new team's evacuation as the former one's. So the status is read after the list. If that read fails, nothing is marked.

## Cost
One more read of the status with each read of the orders, on the device's own API. Nothing on the air or the disk.

## Test
`phone-view.test.js`: "the evacuation of a team that the radio has left…", with a real reassignment. It fails on `ab17874`.
