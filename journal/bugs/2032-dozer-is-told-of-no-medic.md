Status: fixed

# 2032: A single resource was told that its division had no medic

## Found by
A model testing from outside, on real processes: the outside case `week/single_resource_is_told_of_no_medic`.

## How it showed
`nearest medic` on a dozer said that it had searched its division, and found no one. A medic of that division was 11 m away.

## Cause
A device searches its crew, and a hosted crew goes by its host's name.

## Fix
The reply is `partial`, with the host as `whole_on`, as that device's list of maydays already was. The verb says whom it has searched, and where to ask.

## What failed
To search the division would need the positions of up to 2,000 devices on a radio's link, which no device is sent.

## Test
`single_resources::a_dozer_does_not_claim_to_have_searched_its_division`, on real processes, failed without the fix.
