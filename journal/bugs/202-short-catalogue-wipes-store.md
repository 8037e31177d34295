Status: fixed

# One start with a short catalogue threw away a sound store

## Found by
A model testing from outside, on real processes.

## How it showed
`ic` held an open mayday with the catalogue's last reading, and was started once with a `settings.toml` that lacked it. It called the store
damaged and kept only critical events. A confirmed evacuation was never delivered, and a revoked radio was back on the roster.

## Cause
Maydays and enrolments were read before the check of the catalogue, and one that did not fit counted as damage. The salvage then fell back
to critical events alone on any error, including the refusal that should have stopped it.

## Fix
- The catalogue is checked first, against every table that has values, and before a salvaged copy is mended.
- A salvage leaves rows out only for lack of room, or if the node still finds the copy damaged. Any other error leaves the store alone.
- Mending drops each row that the node would refuse, in every table, so one bad row no longer costs all the orders.

## What failed
Dropping just the values that don't fit. The right file may be back in a minute, and the values would not be.

## Cost
The first start on an older release's disk reads its tracks and cards twice. Not measured.

## Test
`catalogues::a_catalogue_that_is_too_short_for_a_mayday_or_an_enrolment_is_no_damage`, and in `crates/sim/tests/salvage/`
`a_record_that_the_node_cannot_read_costs_no_other`.
