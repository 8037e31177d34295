Status: fixed

# N9: An evacuation waits behind notices for others

## Found by
The scenario `long-notices`, where it took 34.5 s against a [goal](../earlier-figures.md#bad-days) of 1.5 s.

## How it showed
`ic` gives a hundred notices of 1,000 random characters to one radio, and then evacuates another team of that division. The evacuation came after 71 to 75 s in three simulated runs. Without the notices it took 0.3 to 0.4 s.

It is only late. The promises extend the deadline for such a backlog, so the checker passes it.

## Cause
A link carries one issuer's commands in their order, and the notices must cross the division's uplink too.

## Fix
When over 2 kB of bodies for others are ahead of an evacuation, their headers go first, and the evacuation passes the bodies (`frames/overtaking.rs`). A header tells each radio whether it must wait for that command. A header that has yet to go, or is known to be lost, also goes ahead of the pieces of long bodies.

| evacuation of | seeds | median, worst |
| --- | ---: | --- |
| another team | 24 | 1.8 s, 3.6 s |
| everyone, at a crew-mate of the notices' radio | 40 | 3.6 s, 6.7 s |

The goal is still missed, as a hundred headers must cross each hop. The same table has two more slow evacuations, which were not measured again and have only their scenarios: `old-shift` and `uplink-fails`.

## What failed
The first version lacked the last rule, and passed on the one seed that we tried. But a third of 30 seeds took 19 to 43 s. Once the evacuation was acknowledged the bodies went on, and a lost header waited behind sixty of them.

## Cost
About 7 B for each command that is passed, on each link.

## Test
`passing_orders`, on eight seeds.
