Status: open

# 6530: A misspelt roster revokes a working radio, and does not say so

## Found by
A model that tested real processes at `32c7234d`.

## How it showed
The day's roster had `E312` for `E-312`. With `--remove-missing`, both the preview and the result said only `missing`, as a harmless run does. The engine was present and not safe, and could then call no mayday.
`unit retire` likewise lists the radios that it takes only once it has taken them.

## Cause
`crates/cli/src/verbs/muster/show.rs` prints `missing` whether or not the step removes anything. Nothing compares a newcomer's name with those that go, or asks whether they are present.

## Fix
None yet.

## Test
`open_a_roster_says_that_it_will_revoke_a_radio`, in `crates/cli/tests/season/open.rs`.
