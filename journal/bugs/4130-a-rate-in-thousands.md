Status: fixed

# 4130: a roster's rate of `1.000` was read as 1 kbps

## Found by
A model, which had the manual's sample rosters saved again in the ways that spreadsheets save them.

## How it showed
A sheet that parts thousands with a point gives `1.000` for an uplink of 1 Mbps. `init` and `enrol --roster` took that for 1 kbps, and `init` gave no warning. A division's uplink would have run at a twentieth of a radio's rate.

## Cause
The reader knew that three digits after a comma may be thousands, and took any point for a decimal one.

## Fix
Both marks now follow one rule (`roster/columns.rs`): a rate with just three digits after either is refused, and the message says what to write.

## Cost
A true rate such as `3.125` must be written `3.12`. Options such as `--kbps` are typed by a person, and still take it.

## Test
`a_rate_whose_mark_may_part_thousands_is_refused` in `crates/incident/tests/roster.rs`.
