Status: fixed

# N9: An evacuation waits behind notices for others

## Found by
The scenario `long-notices`, where it took 34.5 s against a [goal](../../docs/performance.md#bad-days) of 1.5 s.

## How it showed
`ic` gives a hundred notices of 1,000 random characters to one radio, and then evacuates another team of that division. The evacuation came after 71 to 75 s in three simulated runs. Without the notices it took 0.3 to 0.4 s.

It was only late. The promises extend the deadline for such a backlog, so the checker passed it.

## Cause
A link carries one issuer's commands in their order. The notices concern the division, so [no gap](../gaps.md) stands for them on its uplink.

## Fix
If over 2 kB of bodies wait ahead of an evacuation, and are not for all of its targets there, their headers go first and the evacuation follows (`frames/overtaking.rs`). A header tells each radio whether it must wait, so the order of applying is unchanged.

In one run each, that evacuation took 1.7 s. One of everyone took 6.6 s to reach the crew-mate of the notices' radio, as the hundred headers then cross three links.

## What failed
A gap that goes with the evacuation would not grow with the count of notices. It was only weighed: with notices to one radio in each team, it would convince no team.

## Cost
One more header for each command that is passed. A link that loses most frames goes by deadlines, and does not do this.

## Test
The two of `passing_orders`. The first was an expected failure.
