Status: fixed

## Found by

A model testing from outside.

## How it showed

A mayday with `NaN` or `1e999` got 400, and `emit --kind mayday --position nan,nan` exited 2. Telemetry with a reading of 4294967295 was
refused with its position.

## Cause

The lenient reader still parsed the whole body as strict JSON. The command line judged numbers before it knew the class. The node took a
value too large to store for the client's mistake.

## Fix

A body that fails to parse is read again with `null` for each number that is not finite, outside strings. Such a value, or one too large to
store, is left out and named in `ignored`, for telemetry too. `emit` excuses any position or reading of a critical event. A critical event's
`readings` that is no object, or an unknown field of its `position`, is named in `ignored`.

## What failed

JSON5 has no spelling for C's `-nan` and `inf`, so its parsers were not tried. Telemetry with a finite position off the Earth is still
refused, as that is most likely a swap of the two numbers.

## Cost

Not measured. Only a body that would have been refused is parsed twice.

## Test

The tests in `daemon/src/http/lenient.rs`, `a_wild_value_costs_telemetry_nothing_else`, and
`nothing_in_its_position_or_readings_stops_a_mayday`.
