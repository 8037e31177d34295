Status: fixed

# 720: The checker takes two pauses for one

## Found by
The swarm, in seed 77205248.

## How it showed
Two devices gave their crew's summary as dating from 116.35 s, when the checker held that they could have no news of it after 115.01 s.

## Cause
The fault was the checker's. One pause of the crew ended at 117.01 s, and another began in the same microsecond. In between, the simulator ran the crew, which made a summary and sent it to its devices.
The checker joined the two pauses, so it did not know that the crew had run. The age that the devices gave was true, and 0.66 s on the safe side.

## Fix
A pause that begins as another ends counts from a microsecond later, as a start that follows a kill at once already did.

## What failed
Nothing.

## Cost
None in the product.

## Test
`scenarios/once-failed/77205248.toml`, which failed before the change.
