Status: open

# N9: An evacuation waits behind notices for others

## Found by
The scenario `long-notices`, where it took 34.5 s against a [goal](../../docs/performance.md#bad-days) of 1.5 s.

## How it showed
`ic` gives a hundred notices of 1,000 random characters to one radio, and then evacuates another team of that division. The evacuation came after 71 to 75 s in three simulated runs. Without the notices it took 0.3 to 0.4 s.

It is only late. The promises extend the deadline for such a backlog, so the checker passes it.

## Cause
It was not traced again. A link carries one issuer's commands in their order, and the notices must cross the division's uplink too.

## Fix
None. In the draft `f04bd884`, the evacuation goes first and the headers of the earlier commands follow it. That was never compiled.

The same design has since been built, for over 2 kB of bodies ahead of an evacuation. In one run each, this evacuation took 1.7 s, and one of everyone took 6.6 s to reach the crew-mate of the notices' radio.
It is not in: together with the fix for [2345](2345-question-passes-for-a-held-back-mayday.md) the pinned scenario 6280 was late, which has not been traced.

The same table has two more slow evacuations, which were not measured again and have only their scenarios: `old-shift` and `uplink-fails`.

## Test
`open_deadlines::bad_days::open_an_evacuation_passes_long_notices_for_another_team`. It first requires the evacuation to come in time without the notices.
